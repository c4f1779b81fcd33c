"""Builds what the benchmarks run, into target/compare."""

import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
WORK = ROOT / "target/compare"


def build_go(name: str) -> Path:
    subprocess.run(["go", "-C", ROOT / "benchmarks" / name, "build", "-o", WORK / name, "."], check=True)
    return WORK / name


def build_java(name: str) -> Path:
    """Returns the folder that has its `libs`."""
    subprocess.run([ROOT / "benchmarks/peers" / name / "build.sh"], check=True)
    return WORK / name


def build_commit(name: str) -> Path:
    """Flotilla as it was at a commit, tag or branch."""
    commit = subprocess.check_output(["git", "-C", ROOT, "rev-parse", "--short", f"{name}^{{commit}}"], text=True).strip()
    source = WORK / commit
    binary = source / "target/release/flotilla"
    if not binary.exists():
        source.mkdir(parents=True, exist_ok=True)
        archive = subprocess.check_output(["git", "-C", ROOT, "archive", commit])
        subprocess.run(["tar", "-x", "-C", source], input=archive, check=True)
        subprocess.run([source / "scripts/install-tools.sh"], stdout=sys.stderr, check=True)  # It may need more than we do.
        command = ["cargo", "build", "--release", "--package", "flotilla", "--target-dir", "target"]
        subprocess.run(command, cwd=source, check=True)
    return binary
