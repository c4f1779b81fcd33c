//! Names the commit that is being built. Only this package knows it, so a new commit rebuilds no other.

use std::path::Path;
use std::process::Command;

/// `git archive` puts the commit here: see `.gitattributes`.
const ARCHIVED: &str = "c1e437c51fb2037c907c5d74dede67254c2d41d0";
const DIGITS: usize = 12;

fn main() {
    println!("cargo::rerun-if-env-changed=FLOTILLA_COMMIT");
    let given = std::env::var("FLOTILLA_COMMIT").ok().filter(|it| !it.is_empty());
    let archived = || (!ARCHIVED.starts_with('$')).then(|| ARCHIVED.chars().take(DIGITS).collect());
    let commit = given.or_else(checked_out).or_else(archived);
    println!("cargo::rustc-env=COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}

fn checked_out() -> Option<String> {
    // An archive may have been unpacked inside some other repository.
    git(&["rev-parse", "--show-prefix"]).filter(|prefix| prefix == "crates/cli/")?;
    let branch = git(&["symbolic-ref", "--quiet", "HEAD"]);
    for name in ["HEAD", "logs/HEAD"].into_iter().chain(branch.as_deref()) {
        let path = git(&["rev-parse", "--git-path", name])?;
        // Cargo takes a file that is missing for one that has changed.
        if Path::new(&path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    git(&["rev-parse", &format!("--short={DIGITS}"), "HEAD"])
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}
