//! A model of a node's threads. Sockets, files and wake-ups are real, and the work is spinning.
//! The node is its own two peers. Arguments are `key=value`: see `Plan`.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{File, OpenOptions};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use flotilla_disk::AlignedBuf;
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token, Waker};

const WRITE_BYTES: u64 = 250;
const FILE_BYTES: u64 = 128 << 20;
/// Nanoseconds for each write that the node leads.
const PARSE: u64 = 2000;
const PROPOSE: u64 = 3500;
const FOLLOW: u64 = 2500;
const COMMIT: u64 = 4500;
const REPLY: u64 = 1500;
const TURN: u64 = 10_000;
static PAYLOAD: [u8; 8 << 20] = [7; 8 << 20];

struct Plan {
    loops: usize,
    /// With none, the loops take connections.
    fronts: usize,
    rate: u64,
    period_us: u64,
    /// Turns in a period. With 0 a loop wakes for every input.
    turns: u64,
    own_sockets: bool,
    /// With none, the loop that arrives first writes for all.
    writers: usize,
    direct: bool,
    sync_us: u64,
    /// For all threads but the loops.
    slice_us: u64,
}

#[derive(Clone, Copy)]
struct Job {
    born: u64,
    count: u64,
    owner: usize,
    stage: u64,
    peer: usize,
}

struct Station {
    inbox: Mutex<Vec<Job>>,
    waker: Waker,
    listens: AtomicBool,
}

#[derive(Default)]
struct Queue {
    jobs: Vec<Job>,
    is_writing: bool,
    offset: u64,
    begun: u64,
    reported: u64,
}

struct Node {
    plan: Plan,
    origin: Instant,
    /// Loops, fronts, and the supervisor.
    stations: Vec<Station>,
    queue: Mutex<Queue>,
    queued: Condvar,
    files: [File; 2],
    spun: AtomicU64,
    waits: Mutex<Vec<u64>>,
}

struct Link {
    to: TcpStream,
    from: TcpStream,
    unsent: VecDeque<u8>,
    unread: Vec<u8>,
}

fn cpu(clock: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(clock, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

fn set_slice(micros: u64) {
    let attributes: [u64; 6] = [48, 0, 0, micros * 1000, 0, 0];
    if micros > 0 {
        assert_eq!(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) }, 0);
    }
}

impl Link {
    fn new(poll: &Poll) -> Link {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let to = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let [to, mut from] = [to, listener.accept().unwrap().0].map(|it| {
            it.set_nonblocking(true).unwrap();
            it.set_nodelay(true).unwrap();
            TcpStream::from_std(it)
        });
        poll.registry().register(&mut from, Token(1), Interest::READABLE).unwrap();
        Link { to, from, unsent: VecDeque::new(), unread: Vec::new() }
    }

    fn push(&mut self, job: Job) {
        let bytes = if job.stage == 1 { job.count * WRITE_BYTES } else { 0 };
        for word in [job.born, job.count, job.owner as u64, job.stage, bytes] {
            self.unsent.extend(word.to_le_bytes());
        }
        self.unsent.extend(&PAYLOAD[..bytes as usize]);
    }

    fn flush(&mut self) {
        while !self.unsent.is_empty()
            && let Ok(length) = self.to.write(self.unsent.as_slices().0)
        {
            self.unsent.drain(..length);
        }
    }

    fn read(&mut self, peer: usize, scratch: &mut [u8], jobs: &mut Vec<Job>) {
        while let Ok(length) = self.from.read(scratch) {
            self.unread.extend(&scratch[..length]);
            if length < scratch.len() {
                break;
            }
        }
        let mut at = 0;
        while self.unread.len() >= at + 40 {
            let word =
                |n: usize| u64::from_le_bytes(self.unread[at + 8 * n..][..8].try_into().unwrap());
            let end = at + 40 + word(4) as usize;
            if end > self.unread.len() {
                break;
            }
            jobs.push(Job {
                born: word(0),
                count: word(1),
                owner: word(2) as usize,
                stage: word(3) + 1,
                peer,
            });
            at = end;
        }
        self.unread.drain(..at);
    }
}

impl Node {
    fn now(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    fn spin(&self, nanos: u64) {
        let began = cpu(libc::CLOCK_THREAD_CPUTIME_ID);
        loop {
            let spent = cpu(libc::CLOCK_THREAD_CPUTIME_ID) - began;
            if spent >= nanos {
                self.spun.fetch_add(spent, SeqCst);
                return;
            }
            let until = Instant::now() + Duration::from_nanos(nanos - spent);
            while Instant::now() < until {}
        }
    }

    fn post(&self, jobs: impl IntoIterator<Item = (usize, Job)>) {
        let mut touched = 0u64;
        for (to, job) in jobs {
            self.stations[to].inbox.lock().unwrap().push(job);
            touched |= 1 << to;
        }
        for (_, it) in self.stations.iter().enumerate().filter(|(to, _)| touched >> to & 1 == 1) {
            if it.listens.swap(false, SeqCst) {
                it.waker.wake().unwrap()
            }
        }
    }

    fn sender_of(&self, job: &Job) -> usize {
        if self.plan.own_sockets { job.owner } else { self.stations.len() - 1 }
    }

    /// Writes what is queued as the WAL would: joined, hashed twice, with a page of parity elsewhere.
    fn commit(&self, group: &mut AlignedBuf) {
        let mut queue = self.queue.lock().unwrap();
        let jobs = std::mem::take(&mut queue.jobs);
        if jobs.is_empty() {
            return;
        }
        let bytes =
            jobs.iter().map(|it| it.count * WRITE_BYTES).sum::<u64>().next_multiple_of(4096);
        let offset = if queue.offset + bytes > FILE_BYTES { 8192 } else { queue.offset.max(8192) };
        queue.offset = offset + bytes;
        queue.begun += 1;
        let number = queue.begun;
        drop(queue);
        group.clear();
        jobs.iter()
            .for_each(|it| group.extend_from_slice(&PAYLOAD[..(it.count * WRITE_BYTES) as usize]));
        group.pad_to_page();
        (0..3).for_each(|seed| {
            _ = std::hint::black_box(xxhash_rust::xxh3::xxh3_64_with_seed(group, seed))
        });
        self.files[0].write_all_at(&PAYLOAD[..4096], number % 2 * 4096).unwrap();
        self.files[usize::from(self.plan.direct)].write_all_at(group, offset).unwrap();
        self.files[0].sync_data().unwrap();
        std::thread::sleep(Duration::from_micros(self.plan.sync_us));
        let mut queue = self
            .queued
            .wait_while(self.queue.lock().unwrap(), |it| it.reported + 1 < number)
            .unwrap();
        queue.reported = number;
        drop(queue);
        if self.plan.writers > 1 {
            self.queued.notify_all()
        }
        self.post(
            jobs.into_iter()
                .filter(|it| it.stage == 2)
                .map(|it| (self.sender_of(&it), Job { stage: 3, ..it })),
        );
    }

    fn write(&self) {
        set_slice(self.plan.slice_us);
        let mut group = AlignedBuf::default();
        loop {
            drop(self.queued.wait_while(self.queue.lock().unwrap(), |it| it.jobs.is_empty()));
            self.commit(&mut group);
        }
    }

    /// Stages: 0 to propose, 1 an append to send, 2 to follow, 3 an answer to send, 4 to commit, 5 to reply.
    fn run(&self, me: usize, mut poll: Poll) {
        let (plan, station) = (&self.plan, &self.stations[me]);
        let (is_loop, is_supervisor) = (me < plan.loops, me == self.stations.len() - 1);
        let is_front = if plan.fronts == 0 { is_loop } else { !is_loop && !is_supervisor };
        let fronts =
            if plan.fronts == 0 { 0..plan.loops } else { plan.loops..plan.loops + plan.fronts };
        let has_links = if plan.own_sockets { is_loop } else { is_supervisor };
        let mut links = Vec::from_iter((0..2 * usize::from(has_links)).map(|_| Link::new(&poll)));
        let timer = unsafe { libc::timerfd_create(libc::CLOCK_MONOTONIC, 0) };
        poll.registry()
            .register(&mut mio::unix::SourceFd(&timer), Token(2), Interest::READABLE)
            .unwrap();
        if !is_loop {
            set_slice(plan.slice_us)
        }
        let (mut events, mut scratch, mut group) =
            (Events::with_capacity(16), vec![0; 128 << 10], AlignedBuf::default());
        let (mut fired, mut waiting, mut armed) = (self.now(), Vec::<Job>::new(), 0);
        let lead = if is_loop { 0 } else { plan.period_us / 4 };
        loop {
            let due = (fired + lead + 1).next_multiple_of(plan.period_us) - lead;
            if is_loop && plan.turns > 0 {
                let next = self.now().next_multiple_of(plan.period_us / plan.turns).min(due);
                std::thread::sleep(Duration::from_micros(next.saturating_sub(self.now())));
            } else {
                station.listens.store(true, SeqCst);
                if station.inbox.lock().unwrap().is_empty()
                    && let wait @ 1.. = due.saturating_sub(self.now())
                {
                    if std::mem::replace(&mut armed, due) != due {
                        let mut setting: libc::itimerspec = unsafe { std::mem::zeroed() };
                        setting.it_value.tv_nsec = wait as i64 * 1000;
                        unsafe { libc::timerfd_settime(timer, 0, &setting, std::ptr::null_mut()) };
                    }
                    poll.poll(&mut events, Some(Duration::from_millis(5))).ok();
                }
                station.listens.store(false, SeqCst);
            }
            let mut jobs = std::mem::take(&mut *station.inbox.lock().unwrap());
            links
                .iter_mut()
                .enumerate()
                .for_each(|(peer, it)| it.read(peer, &mut scratch, &mut jobs));
            let (now, mut work, mut out, mut logged, mut done) =
                (self.now(), 0, Vec::new(), Vec::new(), Vec::new());
            for job in jobs {
                match job.stage {
                    1 | 3 => out.push((me, job)),
                    2 | 4 if !is_loop => out.push((job.owner, job)),
                    0 => waiting.push(job),
                    2 => {
                        work += FOLLOW * job.count;
                        logged.push(job)
                    }
                    4 if job.peer == 0 => {
                        work += COMMIT * job.count;
                        out.extend(fronts.clone().map(|to| {
                            (to, Job { stage: 5, count: job.count / fronts.len() as u64, ..job })
                        }));
                    }
                    5 => {
                        work += REPLY * job.count;
                        done.push(job.born)
                    }
                    _ => {}
                }
            }
            if now >= due {
                if let Some(born) = waiting.iter().map(|it| it.born).min() {
                    let count = waiting.drain(..).map(|it| it.count).sum::<u64>().min(30_000);
                    let job = Job { born, count, owner: me, stage: 1, peer: 0 };
                    work += PROPOSE * count;
                    logged.push(job);
                    out.extend([0, 1].map(|peer| (self.sender_of(&job), Job { peer, ..job })));
                }
                if is_front {
                    let so_far =
                        |time| plan.rate * time / (1_000_000 * (plan.loops * fronts.len()) as u64);
                    let count = so_far(now) - so_far(fired);
                    work += PARSE * count * plan.loops as u64;
                    out.extend((0..plan.loops).map(|owner| {
                        (owner, Job { born: (now + fired) / 2, count, owner, stage: 0, peer: 0 })
                    }));
                }
                fired = now;
            }
            if work > 0 {
                self.spin(work + TURN)
            }
            for (_, job) in out.extract_if(.., |(to, job)| *to == me && matches!(job.stage, 1 | 3))
            {
                links[job.peer].push(job);
            }
            links.iter_mut().for_each(Link::flush);
            self.post(out);
            if !done.is_empty() {
                self.waits.lock().unwrap().extend(done.iter().map(|born| self.now() - born))
            }
            if logged.is_empty() {
                continue;
            }
            let mut queue = self.queue.lock().unwrap();
            queue.jobs.extend(logged);
            if plan.writers > 0 {
                drop(queue);
                self.queued.notify_all();
            } else if !std::mem::replace(&mut queue.is_writing, true) {
                // Its own group and one more. Any later is left for the next to arrive.
                drop(queue);
                (0..2).for_each(|_| self.commit(&mut group));
                self.queue.lock().unwrap().is_writing = false;
            }
        }
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let given = BTreeMap::from_iter(arguments.iter().filter_map(|it| it.split_once('=')));
    let get = |key, usual: u64| given.get(key).map_or(usual, |it| it.parse().unwrap());
    let plan = Plan {
        loops: get("loops", 8) as usize,
        fronts: get("fronts", 3) as usize,
        rate: get("rate", 333) * 1000,
        period_us: get("period", 2000),
        turns: get("turns", 1),
        own_sockets: get("own", 0) == 1,
        writers: get("writers", 1) as usize,
        direct: get("direct", 0) == 1,
        sync_us: get("sync", 0),
        slice_us: get("slice", 0),
    };
    let path = format!("hand-over-{}.log", std::process::id());
    let mut file = File::create(&path).unwrap();
    (0..FILE_BYTES >> 18).for_each(|_| file.write_all(&PAYLOAD[..1 << 18]).unwrap());
    file.sync_all().unwrap();
    let direct = OpenOptions::new().write(true).custom_flags(libc::O_DIRECT).open(&path).unwrap();
    std::fs::remove_file(path).unwrap();
    let polls = Vec::from_iter((0..=plan.loops + plan.fronts).map(|_| Poll::new().unwrap()));
    let station = |poll: &Poll| Station {
        inbox: Mutex::default(),
        waker: Waker::new(poll.registry(), Token(0)).unwrap(),
        listens: false.into(),
    };
    let node = &*Box::leak(Box::new(Node {
        plan,
        origin: Instant::now(),
        stations: polls.iter().map(station).collect(),
        queue: Mutex::default(),
        queued: Condvar::new(),
        files: [file, direct],
        spun: 0.into(),
        waits: Mutex::default(),
    }));
    for (me, poll) in polls.into_iter().enumerate() {
        std::thread::spawn(move || node.run(me, poll));
    }
    (0..node.plan.writers).for_each(|_| _ = std::thread::spawn(|| node.write()));
    let overhead = || cpu(libc::CLOCK_PROCESS_CPUTIME_ID) as f64 - node.spun.load(SeqCst) as f64;
    std::thread::sleep(Duration::from_millis(700));
    node.waits.lock().unwrap().clear();
    let (before, syncs) = (overhead(), node.queue.lock().unwrap().begun);
    std::thread::sleep(Duration::from_secs(2));
    let (cores, syncs) =
        ((overhead() - before) / 2e9, (node.queue.lock().unwrap().begun - syncs) / 2);
    let mut waits = node.waits.lock().unwrap();
    waits.sort();
    let ms =
        |percent: usize| waits.get(waits.len() * percent / 100).map_or(0.0, |&it| it as f64 / 1e3);
    println!("{}: {:.1} {:.1} ms {cores:.2} c {syncs}/s", arguments.join(" "), ms(50), ms(99));
}
