mod damage;
mod model;
mod rig;
mod space;
