mod damage;
mod history;
mod model;
mod rig;
mod space;
mod sweeps;
mod threads;
mod workload;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
