"""Adds to lib/backedup.py: one PostgreSQL shard with a gateway, replicas for reports, and an authority for clients."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../../cases/lib")
from backedup import *

CONTROL = "control" in sys.argv[1:]
GATEWAY = "127.0.1.9:5432"
now = time.monotonic


def attempt(call):
    """The result, or the text of the error."""
    try:
        return call()
    except (OSError, Refused) as error:
        return "refused: " + " ".join(str(error).split())[-220:]


class Reporting(BackedUp):
    def up(self, postgres, group="", certificates=True):
        """Starts the fleet and its gateway, and makes the table t."""
        text = open(self.config).read()
        new = re.sub(r"  - name: (.)\n", lambda c: f"{c[0]}    region: {'west' if c[1] == 'd' else 'east'}\n", text) if self.site else text
        self.edit(text, new + f'gateways: [{{name: gateway1, cell: a, addr: "{GATEWAY}"{", client-certificates: true" * certificates}}}]\n')
        self.repository = self.dir + "/repository"
        os.mkdir(self.repository)
        os.chmod(self.repository, 0o777)
        self.group = group + "primary-regions: [east], sites: {west: 3}, " * self.site
        self.start(*self.named("store", "agent", "host"))
        self.start_gateway()
        status, out = self.declare(postgres)
        must(status == 0, "apply: " + out[-400:])
        must(self.healthy(), "the shard did not become healthy")
        self.write("create table t (v text); grant all on t to public")

    def start_gateway(self):
        self.spawn("gateway1", self.bin + "/cellmend-postgres", "gateway", "--config", self.config, "--name", "gateway1")

    def declare(self, postgres, *flags):
        postgres = postgres.replace("REPOSITORY", self.repository)
        return self.command("apply", self.groups(f"name: pay, shards: 1, engine: postgres, {self.group}postgres: {{{postgres}}}"), *flags)

    def login(self, addr, database, user="postgres", more="", timeout=20):
        host, number = addr.split(":")
        return Pg(f"host={host} port={number} user={user} password={self.password} dbname={database} connect_timeout=8 {more}", timeout)

    def through(self, name="s0001", user="postgres", more=""):
        return self.login(GATEWAY, name, user, more)

    def replicas(self):
        return {r["member"]["id"]: r["member"] for r in self.ask("status", "s0001")["inspection"]["replicas"]}

    def report(self, name):
        return next(m for i, m in self.replicas().items() if i.endswith("_" + name))

    def home(self, member):
        return glob.glob(f"{self.dir}/data/*/replicas/{member['id']}/data/postgres")[0]

    def host_of(self, member):
        return self.home(member).split("/data/")[1].split("/")[0]

    def postmaster(self, member):
        return int(open(self.home(member) + "/current/data/postmaster.pid").readline())

    def guard(self, member):
        return int(run("ss", "-Hltnp", "src", member["db_addr"]).split("pid=")[1].split(",")[0])

    def openssl(self, *args):
        run("openssl", *args, cwd=self.dir + "/fleet/clients")

    def authority(self):
        """Makes fleet/clients/ca.crt and an empty ca.crl, and returns the key that declares them."""
        d = self.dir + "/fleet/clients"
        os.mkdir(d)
        open(d + "/ca.cnf", "w").write("[ca]\ndefault_ca=c\n[c]\ndatabase=index\ncrlnumber=number\ncertificate=ca.crt\nprivate_key=ca.key\n"
                                       "default_md=sha256\ndefault_crl_days=30\nunique_subject=no\n")
        open(d + "/index", "w").close()
        open(d + "/number", "w").write("01\n")
        self.openssl("req", "-x509", *KEY, "-keyout", "ca.key", "-out", "ca.crt", "-subj", "/CN=clients", "-days", "30")
        self.revoke()
        return "client-certificates: {authority: clients/ca.crt, revoked: clients/ca.crl}"

    def certificate(self, file, name):
        """Issues one, and returns libpq's options for it."""
        self.openssl("req", "-x509", *KEY, "-keyout", file + ".key", "-out", file + ".crt", "-subj", "/CN=" + name, "-days", "20",
                     "-CA", "ca.crt", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE")
        return f"sslmode=require sslcert={self.dir}/fleet/clients/{file}.crt sslkey={self.dir}/fleet/clients/{file}.key"

    def revoke(self, *files):
        for file in files:
            self.openssl("ca", "-config", "ca.cnf", "-revoke", file + ".crt")
        self.openssl("ca", "-config", "ca.cnf", "-gencrl", "-out", "ca.crl")


KEY = "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes"
