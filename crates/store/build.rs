//! Generates etcd's messages from its own definitions, with a compiler that needs no `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=third_party/etcd");
    let definitions = protox::compile(["rpc.proto"], ["third_party/etcd"])?;
    let mut generator = prost_build::Config::new();
    generator.disable_comments(["."]).include_file("etcd.rs");
    Ok(generator.compile_fds(definitions)?)
}
