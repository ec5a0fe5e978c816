//! Builds the library that `holdfast chaos` preloads into the processes that it tests.

const SOURCE: &str = "src/lab/shim.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let output = format!("{}/shim.so", std::env::var("OUT_DIR").expect("cargo sets this"));
    let mut compiler = cc::Build::new().debug(false).opt_level(2).get_compiler().to_command();
    let status = compiler.args(["-shared", "-fPIC", "-o", &output, SOURCE, "-ldl"]).status();
    assert!(status.is_ok_and(|status| status.success()), "could not compile {SOURCE}");
}
