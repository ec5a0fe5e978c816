//! Names the library inside itself, so that a program linked to it by path does not record that path.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libholdfast.so");
    println!("cargo::rerun-if-changed=build.rs");
}
