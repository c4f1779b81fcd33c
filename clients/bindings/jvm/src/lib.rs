//! The Rust client, as a native library for the JVM. The class `flotilla.Native` declares the same functions.
//!
//! A [job](flotilla_jobs) crosses as one array of bytes, and a thread of the JVM's own takes outcomes in batches. So no
//! thread of Rust's ever enters the JVM. Java holds a client by a number and never by a pointer, so no order of calls
//! can reach freed memory, and a panic becomes an exception.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use flotilla_client::RequestId;
use flotilla_jobs::{Outcomes, Runner};
use jni::errors::{Error, ThrowRuntimeExAndDefault as Throw};
use jni::objects::{JByteArray, JClass};
use jni::sys::{jboolean, jint, jlong};
use jni::{Env, EnvUnowned};
use parking_lot::{Mutex, RwLock};

static LAST_HANDLE: AtomicI64 = AtomicI64::new(0);
/// Until each is closed.
static RUNNERS: RwLock<BTreeMap<jlong, Runner>> = RwLock::new(BTreeMap::new());
/// Until each has given its last.
static OUTCOMES: Mutex<BTreeMap<jlong, Arc<Mutex<Outcomes>>>> = Mutex::new(BTreeMap::new());

fn guarded<'local, T: Default>(
    mut env: EnvUnowned<'local>,
    work: impl FnOnce(&mut Env<'local>) -> Result<T, Error>,
) -> T {
    env.with_env(work).resolve::<Throw>()
}

/// Returns false if the client is closed.
fn with_runner(handle: jlong, work: impl FnOnce(&Runner)) -> bool {
    RUNNERS.read().get(&handle).map(work).is_some()
}

#[unsafe(no_mangle)]
extern "system" fn Java_flotilla_Native_open(env: EnvUnowned, _: JClass) -> jlong {
    guarded(env, |_| {
        let (handle, (runner, outcomes)) = (LAST_HANDLE.fetch_add(1, Relaxed) + 1, Runner::new());
        OUTCOMES.lock().insert(handle, Arc::new(outcomes.into()));
        RUNNERS.write().insert(handle, runner);
        Ok(handle)
    })
}

#[unsafe(no_mangle)]
extern "system" fn Java_flotilla_Native_submit(
    env: EnvUnowned,
    _: JClass,
    handle: jlong,
    id: jint,
    job: JByteArray,
) -> jboolean {
    guarded(env, |env| {
        let job = env.convert_byte_array(&job)?.into();
        Ok(with_runner(handle, |runner| runner.submit(id as u32, job)))
    })
}

/// Waits for at least one outcome. Returns null once the client is closed, and every job has ended.
#[unsafe(no_mangle)]
extern "system" fn Java_flotilla_Native_take<'local>(
    env: EnvUnowned<'local>,
    _: JClass,
    handle: jlong,
) -> JByteArray<'local> {
    guarded(env, |env| {
        let queue = OUTCOMES.lock().get(&handle).cloned();
        let Some(batch) = queue.and_then(|it| it.lock().blocking_next()) else {
            OUTCOMES.lock().remove(&handle);
            return Ok(JByteArray::default());
        };
        env.byte_array_from_slice(&batch)
    })
}

#[unsafe(no_mangle)]
extern "system" fn Java_flotilla_Native_abort(env: EnvUnowned, _: JClass, handle: jlong, id: jint) {
    guarded(env, |_| Ok(with_runner(handle, |runner| runner.abort(id as u32))));
}

#[unsafe(no_mangle)]
extern "system" fn Java_flotilla_Native_release(
    env: EnvUnowned,
    _: JClass,
    handle: jlong,
    id: jint,
) {
    guarded(env, |_| Ok(with_runner(handle, |runner| runner.release(id as u32))));
}

#[unsafe(no_mangle)]
extern "system" fn Java_flotilla_Native_close(env: EnvUnowned, _: JClass, handle: jlong) {
    guarded(env, |_| {
        let runner = RUNNERS.write().remove(&handle);
        Ok(runner.is_some())
    });
}

#[unsafe(no_mangle)]
extern "system" fn Java_flotilla_Native_newRequestId<'local>(
    env: EnvUnowned<'local>,
    _: JClass,
) -> JByteArray<'local> {
    guarded(env, |env| env.byte_array_from_slice(&RequestId::generate().0))
}
