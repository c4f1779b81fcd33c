"""Keeps a SQLite full-text index of every key and record in a cluster, from its change feed."""

import argparse
import json
import os
import sqlite3
from contextlib import closing

import flotilla

# A key has the position 0, which no record has. Triggers keep the index in step with the table.
SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS cursors (shard INTEGER PRIMARY KEY, cursor BLOB);
CREATE TABLE IF NOT EXISTS texts (
    id INTEGER PRIMARY KEY, token INTEGER, room BLOB, name BLOB, position INTEGER, version INTEGER,
    text TEXT, UNIQUE (token, room, name, position));
CREATE INDEX IF NOT EXISTS keys ON texts (token, name) WHERE position = 0;
CREATE VIRTUAL TABLE IF NOT EXISTS words USING fts5(text, content = texts, content_rowid = id);
CREATE TRIGGER IF NOT EXISTS inserted AFTER INSERT ON texts BEGIN
    INSERT INTO words (rowid, text) VALUES (new.id, new.text);
END;
CREATE TRIGGER IF NOT EXISTS deleted AFTER DELETE ON texts BEGIN
    INSERT INTO words (words, rowid, text) VALUES ('delete', old.id, old.text);
END;
CREATE TRIGGER IF NOT EXISTS updated AFTER UPDATE ON texts BEGIN
    INSERT INTO words (words, rowid, text) VALUES ('delete', old.id, old.text);
    INSERT INTO words (rowid, text) VALUES (new.id, new.text);
END;
"""

SET = """INSERT INTO texts (token, room, name, position, version, text)
    VALUES (:token, :partition, :name, {position}, :version, :text)
    ON CONFLICT DO UPDATE SET version = :version, text = :text"""
ROOM = "token = :token AND room = :partition"
TOKENS = "token BETWEEN :first_token AND :last_token"
DELETE = "DELETE FROM texts WHERE"
STATEMENTS = {
    "put": SET.format(position=0),
    "deleted": f"{DELETE} {ROOM} AND name = :name AND position = 0",
    "keys_dropped": f"{DELETE} {ROOM} AND position = 0 AND hex(name) GLOB hex(:name) || '*'",
    "keys_kept": f"""{DELETE} {TOKENS} AND position = 0 AND name >= :start_key
        AND (length(:end_key) = 0 OR name < :end_key)
        AND version NOT IN (SELECT value FROM json_each(:versions))""",
    "record": SET.format(position=":version"),
    "replaced": f"UPDATE texts SET text = :text WHERE {ROOM} AND name = :name AND position = :version",
    "erased": f"{DELETE} {ROOM} AND name = :name AND position = :version",
    "trimmed": f"{DELETE} {ROOM} AND name = :name AND position > 0 AND position < :version",
    "partition_dropped": f"{DELETE} {ROOM} AND version < :version",
    "reset": f"{DELETE} {TOKENS}",
}


def open_index(path: str) -> sqlite3.Connection:
    index = sqlite3.connect(path)
    index.executescript(SCHEMA)
    return index


def apply(index: sqlite3.Connection, change: flotilla.Change) -> None:
    fields = change._asdict() | {"text": change.value.decode(errors="replace")}
    if change.scope:
        fields |= change.scope._asdict() | {"versions": json.dumps(change.scope.versions)}
    index.execute(STATEMENTS[change.kind], fields)


def keep_up(index: sqlite3.Connection, store: flotilla.Client, once: bool = False) -> None:
    """Each batch is one transaction with its cursors, so a crash loses nothing."""
    cursor = b"".join(it for (it,) in index.execute("SELECT cursor FROM cursors"))
    for batch in store.changes(cursor, awaits_expiry=once):
        with index:
            for change in batch.changes:
                apply(index, change)
            index.executemany("REPLACE INTO cursors VALUES (?, ?)", batch.moved().items())
        if once and not batch.shards_behind:
            return


def find(index: sqlite3.Connection, words: list[str]) -> list[tuple[bytes, bytes, int, str]]:
    """The room, key or log, position and text of the best hundred that have all the words."""
    query = " ".join('"' + word.replace('"', '""') + '"' for word in words)
    return index.execute(
        """SELECT room, name, position, texts.text FROM words JOIN texts ON id = words.rowid
        WHERE words MATCH ? ORDER BY rank LIMIT 100""",
        [query],
    ).fetchall()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index", help="the SQLite file")
    parser.add_argument("words", nargs="*", help="what to find; with none, keep the index up to date")
    address = os.environ.get("FLOTILLA_ADDR", "127.0.0.1:7400")
    parser.add_argument("--addr", default=address, metavar="NAME@HOST:PORT,...")
    parser.add_argument("--once", action="store_true", help="stop when the index has caught up")
    args = parser.parse_args()
    with closing(open_index(args.index)) as index:
        if args.words:
            for room, name, position, text in find(index, args.words):
                print(*(repr(it.decode(errors="replace")) for it in (room, name)), position, repr(text))
        else:
            with flotilla.Client(args.addr) as store:
                keep_up(index, store, args.once)


if __name__ == "__main__":
    main()
