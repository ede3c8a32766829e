"""Adds to mixed.py: a fleet of this build on PostgreSQL 15, whose hosts also have the programs in NEWER_POSTGRES."""
from mixed import *


class Majors(Mixed):
    def __init__(self, **more):
        must(os.environ.get("NEWER_POSTGRES"), "set NEWER_POSTGRES to the bin directory of PostgreSQL 18")
        os.environ["PATH"] = os.pathsep.join([os.path.dirname(program("postgres")), os.environ["PATH"], os.environ["NEWER_POSTGRES"]])
        super().__init__(**{"first": NEW, **more})

    def upgrade(self, *flags):
        out = self.do("upgrade", "s0001", "--to", "18", "--yes", *flags)
        must(self.healthy(), "the upgraded shard is not healthy")
        return out

    @staticmethod
    def await_fence(command):
        said = ""
        for said in command.stdout:
            if "being fenced" in said:
                return
        must(False, "the upgrade did not begin: " + said)

    def back(self):
        out = self.do("upgrade", "s0001", "--back", "--yes")
        must(self.healthy(), "the shard is not healthy after the way back")
        return out

    def add(self, row):
        """Inserts into t, and returns a time just after the commit."""
        self.write(f"insert into t values ('{row}')")
        return self.write("select clock_timestamp()")[0]

    def pg_gateway(self):
        with open(self.config, "a") as file:
            file.write('gateways: [{name: gateway1, cell: a, addr: "127.0.0.1:6432"}]\n')
        self.init()
        self.spawn("gateway1", BIN + "/cellmend-postgres", "gateway", "--config", self.config, "--name", "gateway1")
        login = f"host=127.0.0.1 port=6432 user=postgres password={self.password} dbname=s0001"
        must(soon(lambda: Pg(login)), "the gateway took no session")
        return login
