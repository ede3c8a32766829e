#!/usr/bin/env python3
"""Runs record.py with the same arguments, and adds what audit.py needs: a digest of each table on each replica at the end,
and MySQL clients that write to followers, so that some writes are refused.

With GENTLE=N in the environment, clients rest N times as long, which suits a crowded machine."""

import contextlib, hashlib, json, os, sys

sys.dont_write_bytecode = True
import clients, mysql, record, sites
from clients import FAILS, sql
from wire import MySQL, Postgres, Redis

PG_TABLES = """select oid::regclass from pg_class
where relnamespace = 'public'::regnamespace and relkind = 'r' and relpersistence = 'p'"""


def simdb_tables(addr, password):
    with contextlib.closing(Redis(addr, password, 30)) as conn:
        rows, cursor = {}, 0
        while True:
            cursor, pairs = conn("LOCALSCAN", cursor, 500)
            rows.update(zip(pairs[::2], pairs[1::2]))
            if not int(cursor):
                # The observers go on writing `beat` to the very end.
                return {"keys": [row for row in rows.items() if not row[0].endswith("}beat")]}


def postgres_tables(addr, password):
    with contextlib.closing(Postgres(addr, password, timeout=30)) as conn:
        return {name: conn(f"select * from {name}" + " where key <> 'beat'" * (name == "kv")) for (name,) in conn(PG_TABLES)}


def mysql_tables(addr, password):
    with contextlib.closing(MySQL(addr, password, "shop", 30)) as conn:
        names = [name for name, kind in conn("show full tables") if kind != "VIEW"]
        return {name: conn(f"select * from {name}" + " where k <> 'beat'" * (name == "kv")) for name in names}


TABLES = dict(simdb=simdb_tables, postgres=postgres_tables, mysql=mysql_tables)


def write_to_followers(w, s):
    def put(conn):
        token = w.token()
        if sql(w, conn, "put", f"insert into log (k) values ('{token}')", key=token)["r"] == "ok":
            raise OSError("it has been promoted")

    w.loop(lambda: mysql.connect(w, s, read_only=True), put, 0.2, 20)


def digest(rows):
    return [len(rows), hashlib.sha256("\n".join(sorted(map(json.dumps, rows))).encode()).hexdigest()]


def read_back(site, first=sites.Site.read_back):
    first(site)
    for replica in site.ps("replica"):
        try:
            tables = TABLES[site.engine](replica["addr"], site.w.password)
            result = dict(tables={name: digest(rows) for name, rows in tables.items()}, bank=tables.get("bank"))
        except FAILS as e:
            result = dict(why=str(e))
        site.w.log("rows", s=replica["shard"], on=replica["name"], **result)


if __name__ == "__main__":
    sites.Site.read_back, record.__file__ = read_back, __file__  # record.py runs that file again, inside the lab
    sites.MysqlSite.jobs = staticmethod(lambda w: mysql.jobs(w) + [(write_to_followers, s) for s in w.shards])
    rest, factor = clients.World.rest, float(os.environ.get("GENTLE", 1))
    clients.World.rest = staticmethod(lambda mean: rest(mean * factor))
    sys.exit(record.main())
