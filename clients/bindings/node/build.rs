fn main() {
    // On Linux this also keeps the addon loaded after a worker thread has ended, as its own threads need.
    napi_build::setup();
}
