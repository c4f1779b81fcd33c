mod chunks;
mod damage;
mod history;
mod lookups;
mod model;
mod numbered;
mod parts;
mod rig;
mod space;
mod sweeps;
mod threads;
mod workload;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
