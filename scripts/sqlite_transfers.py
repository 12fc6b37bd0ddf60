"""Moves money between the accounts of a SQLite database in WAL mode, for `file-suites`.

usage: sqlite_transfers.py create DB | transfer DB COUNT | check DB [TRANSFERS]
"""

import random
import sqlite3
import sys

ACCOUNTS = 200
BALANCE = 1000


def create(db):
    assert db.execute("pragma journal_mode = wal").fetchone() == ("wal",)
    db.execute("create table accounts (id integer primary key, balance integer)")
    db.execute("create table transfers (receipt blob)")
    db.executemany("insert into accounts values (?, ?)", [(i, BALANCE) for i in range(ACCOUNTS)])


def transfer(db, count):
    db.execute("pragma mmap_size = 67108864")
    db.execute("pragma wal_autocheckpoint = 50")
    db.execute("pragma synchronous = " + random.choice(["normal", "full"]))
    for _ in range(int(count)):
        amount = random.randrange(100)
        db.execute("begin immediate")
        for change in (amount, -amount):
            account = random.randrange(ACCOUNTS)
            db.execute("update accounts set balance = balance + ? where id = ?", (change, account))
        db.execute("insert into transfers values (randomblob(?))", (random.randrange(9000),))
        db.execute("commit")
        check_total(db)


def check_total(db):
    assert db.execute("select sum(balance) from accounts").fetchone() == (ACCOUNTS * BALANCE,)


def check(db, transfers=None):
    assert db.execute("pragma integrity_check").fetchall() == [("ok",)]
    check_total(db)
    (made,) = db.execute("select count(*) from transfers").fetchone()
    assert transfers is None or made == int(transfers), made
    print(f"sound, with {made} transfers")


if __name__ == "__main__":
    action, path, *arguments = sys.argv[1:]
    actions = {"create": create, "transfer": transfer, "check": check}
    actions[action](sqlite3.connect(path, timeout=120, isolation_level=None), *arguments)
