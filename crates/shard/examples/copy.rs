//! copy FROM TO raw|chunks, between two data directories.
fn main() {
    let args = Vec::from_iter(std::env::args());
    flotilla_shard::compare_copies(&args[1], &args[2], args[3] == "raw");
}
