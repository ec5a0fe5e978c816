//! Names the library inside itself, so that a program linked to it by path does not record that path.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libholdfast.so");
    // Processes share an executor only if each library has one, and not every toolchain adds it unasked.
    println!("cargo::rustc-cdylib-link-arg=-Wl,--build-id");
    // Its threads and exit handlers must outlast a `dlclose`.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete");
    println!("cargo::rerun-if-changed=build.rs");
}
