//! `make install` on a machine that cannot build the pass.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{env, fs};

use holdfast_testbed::Cluster;

use crate::tools::{as_user, in_repository, prefix, shell};

fn write_script(path: &Path, body: &str) {
    fs::write(path, format!("#!/bin/sh\n{body}\n")).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
}

#[test]
fn without_a_pass_the_rest_is_installed_and_nothing_is_fetched() {
    let lacks_headers = "echo 14";
    let refuses_the_pass = "case $1 in -print-file* | -v) exec g++ $1 ;; *) exit 1 ;; esac";
    for compiler in [lacks_headers, refuses_the_pass] {
        let cluster = Cluster::create(1, 1, |_| ());
        let folder = cluster.folder();
        write_script(&folder.join("compiler"), compiler);
        write_script(&folder.join("cargo"), "");
        for fetcher in ["apt-get", "sudo", "rustup", "curl"] {
            write_script(&folder.join(fetcher), &format!("touch '{}/fetched'", folder.display()));
        }
        let mut make = as_user(&cluster, "make");
        make.arg("install").arg("-C").arg(in_repository("")).env_remove("DESTDIR");
        make.env("PATH", format!("{}:{}", folder.display(), env::var("PATH").unwrap()));
        make.env("CARGO_HOME", folder)
            .env("GXX", folder.join("compiler"))
            .env("CLANGXX", folder.join("compiler"));
        make.env("BUILT", prefix().parent().unwrap()).env("OUT", folder.join("out"));
        make.env("GDB_AUTO_LOAD", folder);
        let output = make.env("PREFIX", folder.join("prefix")).output().unwrap();

        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && said.contains("without plain pointers"), "{said}");
        assert!(!folder.join("fetched").exists());
        let packages = "export PKG_CONFIG_PATH= PKG_CONFIG_LIBDIR=prefix/lib/pkgconfig";
        let build = "g++ -include holdfast.hpp -xc++ - $(pkg-config --cflags --libs holdfast)";
        shell(&cluster, &format!("{packages}; echo 'int main() {{}}' | {build} && ./a.out"));
        shell(&cluster, &format!("{packages}; prefix/bin/holdfast --version && ! pkg-config holdfast-plain"));
    }
}
