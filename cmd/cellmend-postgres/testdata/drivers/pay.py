"""Pays through psycopg until its input ends, and prints how often. Any error ends it."""
import select, sys

import psycopg

conn, paid = psycopg.connect("", autocommit=True), 0
conn.execute("select set_config(%s, %s, false)", ["app.payer", "psycopg"])
while not select.select([sys.stdin], [], [], 0.002)[0]:
    with conn.transaction():
        conn.execute("insert into payments values (current_setting('app.payer'), %s)", [paid], prepare=True)
    paid += 1
print(paid)
