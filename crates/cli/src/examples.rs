//! The examples that end each command's `--help`. A test parses every one.

use clap::Command;

/// The commands that are not here have examples of their own, within a longer explanation.
#[rustfmt::skip]
const EXAMPLES: &[(&str, &[&str])] = &[
    ("put", &["lobby topic 'Small boats'", "lobby owner ada --if-absent", "lobby topic Ships --if-version 7", "lobby online/ada 1 --ttl 30s"]),
    ("get", &["lobby topic", "lobby topic --json --addr k3f9-2xq7-m4hd@10.0.0.1:7400,10.0.0.2:7400"]),
    ("delete", &["lobby topic", "lobby owner --if-version 8"]),
    ("scan", &["lobby --prefix member/", "lobby --start a --end n --limit 100", "lobby --prefix pin/ --reverse --limit 5"]),
    ("increment", &["lobby visitors", "lobby credit 25"]),
    ("append", &["lobby messages 'ada: hello'"]),
    ("read", &["lobby messages --latest 10", "lobby messages --from 120 --limit 50", "lobby messages --since 2027-01-08", "--many rooms.tsv --latest 1"]),
    ("follow", &["lobby messages --latest 10", "lobby messages --from 120 --json"]),
    ("changes", &["--cursor feed.cursor --json", "--prefix chat/ --slice 1/4 --once"]),
    ("watch", &["lobby topic", "lobby --prefix online/ --json"]),
    ("groups", &["--json", "push --reset --from-now"]),
    ("trim", &["lobby messages --before 120"]),
    ("erase", &["lobby messages 120"]),
    ("replace", &["lobby messages 120 'ada: hello, all'"]),
    ("drop", &["lobby --log typing", "lobby --prefix reaction/120/", "lobby"]),
    ("list", &["--prefix room/", "lobby"]),
    ("import", &["history.jsonl", "february.jsonl --part 2", "- --json"]),
    ("max-age", &["lobby messages 7days", "--prefix room/ messages 30days", "--prefix room/"]),
    ("local", &["--dir /tmp/three", "--dir /tmp/nine --nodes 9 --racks 3 --shards 390"]),
    ("init", &["--shards 64", "--shards 4000 --nodes 30 --addr 10.0.0.1:7400 --timeout 2m"]),
    ("status", &["--addr k3f9-2xq7-m4hd@10.0.0.1:7400", "--json"]),
    ("top", &["--by deliveries", "--prefix room/ --limit 20 --json"]),
    ("audit", &["--since 1h", "--user chat --log data --limit 1000 --json"]),
    ("slow", &["--over 100ms --since 10m", "--user chat --limit 200 --json"]),
    ("locate", &["lobby"]),
    ("drain", &["7", "10.0.0.4:7400 10.0.0.5:7400"]),
    ("resume", &["7"]),
    ("decommission", &["4 5 6", "4 --no-wait"]),
    ("racks", &["--lead a,b --then c", "--standby x,y,z", "--no-ranks", "--json"]),
    ("rebalance", &["--dry-run", "--json"]),
    ("hold", &["--for 30m", "--json"]),
    ("release", &["412", "--abandon"]),
    ("upgrade", &["--json", "--finalize"]),
    ("settle-streams", &["--json", "room/42 messages --keep", "--expire"]),
    ("purge", &["--wait", "--list-damage", "--give-up-damage 52e55aa7090fedde --wait"]),
    ("vouch", &["1 2 --yes", "10.0.0.4:7400 --yes"]),
    ("recover", &["--lost 4,9 --dry-run", "--lost 4,9 --accept-data-loss", "--snapshots --accept-data-loss"]),
    ("promote", &["--dry-run --addr 10.1.0.1:7400", "--accept-data-loss --addr 10.1.0.1:7400"]),
    ("backup", &["/backups/monday --rate 200MiB", "s3://backups/chat --incremental --slice 1/4"]),
    ("restore", &["/backups/monday --verify-only", "/backups/monday --addr 7c2e-x9rb-0qwn@10.0.1.1:7400", "s3://backups/chat --partition room/42 --as room/42-restored", "/backups/monday --partition room/42 --new-positions moved.jsonl"]),
    ("inspect", &["/var/lib/flotilla", "/var/lib/flotilla --records --from 1200"]),
    ("bench", &["--workload chat --rate 20000 --report chat.html", "--workload puts --find-rate"]),
    ("man", &["~/.local/share/man/man1"]),
    ("completions", &[
        "bash > ~/.local/share/bash-completion/completions/flotilla",
        "zsh > ~/.zfunc/_flotilla",
        "fish > ~/.config/fish/completions/flotilla.fish",
    ]),
];

pub fn add_to(cli: Command) -> Command {
    cli.mut_subcommands(|command| {
        let Some((name, examples)) = EXAMPLES.iter().find(|it| it.0 == command.get_name()) else {
            return command;
        };
        let mut help = command.get_after_help().map_or(String::new(), |it| format!("{it}\n\n"));
        help += if examples.len() == 1 { "Example:" } else { "Examples:" };
        help.extend(examples.iter().map(|arguments| format!("\n  flotilla {name} {arguments}")));
        command.after_help(help)
    })
}
