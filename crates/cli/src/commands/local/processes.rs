//! The node processes of a local cluster. None of them outlives its [`Processes`].

use std::fs::OpenOptions;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};

/// How long nodes get to stop by themselves.
const GRACE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Processes {
    /// Not yet reaped, so their process ids are still theirs. Each with its log.
    running: Vec<(Child, PathBuf)>,
}

impl Processes {
    /// Returns the process id. All output is appended to `log`.
    pub fn start(&mut self, argv: &[String], log: &Path) -> anyhow::Result<u32> {
        let output = OpenOptions::new().create(true).append(true).open(log);
        let output = output.with_context(|| format!("cannot open {}", log.display()))?;
        let child = Command::new(&argv[0])
            .args(&argv[1..])
            .stdin(Stdio::null())
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()
            .with_context(|| format!("cannot run {}", argv[0]))?;
        let pid = child.id();
        self.running.push((child, log.to_owned()));
        Ok(pid)
    }

    /// Describes each process that has ended since the last call, after its id.
    pub fn reap(&mut self) -> Vec<(u32, String)> {
        let mut ended = Vec::new();
        self.running.retain_mut(|(child, log)| {
            let Ok(Some(status)) = child.try_wait() else { return true };
            let mut notice =
                format!("process {} ended ({status}); its log is {}", child.id(), log.display());
            if status.code().is_some_and(|code| code != 0) {
                let output = std::fs::read_to_string(log).unwrap_or_default();
                let start = output.rfind("\nerror").map_or(0, |newline| newline + 1);
                output[start..].lines().take(10).for_each(|line| notice += &format!("\n  {line}"));
            }
            ended.push((child.id(), notice));
            false
        });
        ended
    }

    fn signal(&self, signal: Signal) {
        for (child, _) in &self.running {
            _ = kill_process(Pid::from_child(child), signal);
        }
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        // At SIGTERM, nodes that have just been asked whether they are stoppable would wait for each other.
        self.signal(Signal::INT);
        self.signal(Signal::CONT);
        let deadline = Instant::now() + GRACE;
        while !self.running.is_empty() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(20));
            self.reap();
        }
        self.signal(Signal::KILL);
        self.running.iter_mut().for_each(|(child, _)| _ = child.wait());
    }
}
