//! Compiles everything under `proto/`, without a system `protoc`.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use prost::Message;

const ROOT: &str = "../../proto";
const PRINTED_AS_JSON: &[&str] = &[
    ".flotilla.v1.ClusterStatus",
    ".flotilla.v1.NodeStatus",
    ".flotilla.v1.CatchUp",
    ".flotilla.v1.Leadership",
    ".flotilla.v1.Location",
    ".flotilla.v1.Racks",
    ".flotilla.v1.Standby",
    ".flotilla.v1.RebalanceReply",
    ".flotilla.v1.NodeBalance",
    ".flotilla.v1.PlannedMove",
    ".flotilla.v1.Safeguards",
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={ROOT}");
    let mut files = Vec::new();
    find_protos(Path::new(ROOT), &mut files)?;
    files.sort();

    let descriptors = protox::compile(files, [ROOT])?;
    let out = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(out.join("descriptors.bin"), descriptors.encode_to_vec())?;
    let mut builder = tonic_prost_build::configure().codec_path("crate::codec::Codec");
    for message in PRINTED_AS_JSON {
        builder = builder.type_attribute(message, "#[derive(serde::Serialize)]");
    }
    builder = builder.boxed(".flotilla.v1.Change.scope");
    let mut config = tonic_prost_build::Config::new();
    config.enable_type_names();
    builder.bytes(".").include_file("packages.rs").compile_fds_with_config(descriptors, config)?;
    Ok(())
}

fn find_protos(directory: &Path, files: &mut Vec<PathBuf>) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            find_protos(&path, files)?;
        } else if path.extension().is_some_and(|extension| extension == "proto") {
            files.push(path);
        }
    }
    Ok(())
}
