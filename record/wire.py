"""Small clients for the Redis, PostgreSQL and MySQL protocols. They never retry."""

import base64, functools, hashlib, hmac, io, os, re, socket, ssl, struct

salted = functools.lru_cache(hashlib.pbkdf2_hmac)
TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS.check_hostname, TLS.verify_mode = False, ssl.CERT_NONE


class Refused(Exception):
    """The server answered with an error. `code` is a SQLSTATE, `fatal` says that the session ended with it."""

    def __init__(self, text, code="", fatal=False):
        super().__init__(text)
        self.code, self.fatal = code, fatal


def dial(addr, timeout):
    host, port = addr.rsplit(":", 1)
    sock = socket.create_connection((host, int(port)), timeout)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return sock


class Redis:
    def __init__(self, addr, password, timeout=15):
        self.sock = dial(addr, timeout)
        self.file = self.sock.makefile("rb")
        if password:
            self("AUTH", password)

    def send(self, *commands):
        self.sock.sendall(
            b"".join(b"*%d\r\n" % len(c) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in (str(w).encode() for w in c)) for c in commands)
        )

    def reply(self):
        """An error is returned, not raised."""
        line = self.file.readline().decode()
        if not line.endswith("\r\n"):
            raise OSError("closed")
        kind, rest = line[0], line[1:-2]
        if kind == "$" and rest != "-1":
            body = self.file.read(int(rest) + 2)
            if len(body) < int(rest) + 2:
                raise OSError("closed")
            return body[:-2].decode()
        return (
            Refused(rest)
            if kind == "-"
            else int(rest)
            if kind == ":"
            else [self.reply() for _ in range(int(rest))]
            if kind == "*"
            else rest
            if kind == "+"
            else None
        )

    def __call__(self, *words):
        self.send(words)
        reply = self.reply()
        if isinstance(reply, Refused):
            raise reply
        return reply

    def close(self):
        self.file.close()
        self.sock.close()


class Postgres:
    def __init__(self, addr, password, database="postgres", user="postgres", timeout=15, tls=False, **more):
        self.addr, self.sock, self.notices, self.notified, self.rows = addr, dial(addr, timeout), [], [], []
        self.heard = []  # each N of a "drawn:N", in a message of any kind
        if tls:
            self.sock.sendall(struct.pack("!ii", 8, 80877103))
            self.sock.recv(1)
            self.sock = TLS.wrap_socket(self.sock)
        self.file = self.sock.makefile("rb")
        try:
            self.log_in(password, dict(user=user, database=database, **more))
        except BaseException:
            self.close()  # a login that is left half done holds up every DROP DATABASE
            raise

    def log_in(self, password, parameters):
        body = struct.pack("!i", 196608) + b"".join(f"{k}\0{v}\0".encode() for k, v in parameters.items()) + b"\0"
        self.sock.sendall(struct.pack("!i", len(body) + 4) + body)
        first = "n=,r=" + base64.b64encode(os.urandom(18)).decode()
        while True:
            kind, body = self.message()
            step = struct.unpack("!i", body[:4])[0] if kind == "R" else None
            if kind == "E":
                raise self.error(body)
            elif step == 10:
                self.put("p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + b"n,," + first.encode())
            elif step == 11:
                said = dict(part.split("=", 1) for part in body[4:].decode().split(","))
                key = hmac.digest(salted("sha256", password.encode(), base64.b64decode(said["s"]), int(said["i"])), b"Client Key", "sha256")
                last = "c=biws,r=" + said["r"]
                signature = hmac.digest(hashlib.sha256(key).digest(), f"{first},{body[4:].decode()},{last}".encode(), "sha256")
                self.put("p", f"{last},p={base64.b64encode(bytes(a ^ b for a, b in zip(key, signature))).decode()}".encode())
            elif kind == "K":
                self.key, self.pid = body, struct.unpack("!i", body[:4])[0]
            elif kind == "Z":
                return

    @staticmethod
    def frame(kind, body):
        return kind.encode() + struct.pack("!i", len(body) + 4) + body

    def put(self, kind, body):
        self.sock.sendall(self.frame(kind, body))

    def message(self):
        head = self.file.read(5)
        size = struct.unpack("!i", head[1:])[0] - 4 if len(head) == 5 else -1
        body = self.file.read(size) if size > 0 else b""
        if len(body) != size:
            raise OSError("closed")
        self.heard += map(int, re.findall(rb"drawn:(\d+)", body[:200]))
        return chr(head[0]), body

    @staticmethod
    def error(body):
        fields = {f[:1]: f[1:] for f in body.decode(errors="replace").split("\0") if f}
        return Refused(
            " ".join(fields[part] for part in "MDH" if part in fields), fields.get("C", ""), fields.get("V", fields.get("S")) != "ERROR"
        )

    def send(self, sql):
        """Text goes as a simple query, and a list of statements as one pipeline of the extended protocol."""
        if isinstance(sql, str):
            return self.put("Q", sql.encode() + b"\0")
        run = self.frame("B", bytes(8)) + self.frame("D", b"P\0") + self.frame("E", bytes(5))
        self.sock.sendall(b"".join(self.frame("P", b"\0" + text.encode() + bytes(3)) + run for text in sql) + self.frame("S", b""))

    def result(self):
        """All rows, as lists of text. Those that came before a failure stay in self.rows, and the last command's tag in self.tag.
        A COPY TO gives a row for each line, and a COPY FROM takes the lines of self.upload."""
        self.rows, self.tag, failure = [], None, None
        while True:
            kind, body = self.message()
            if kind == "D":
                row, at = [], 2
                while at < len(body):
                    size = struct.unpack("!i", body[at : at + 4])[0]
                    row.append(None if size < 0 else body[at + 4 : at + 4 + size].decode())
                    at += 4 + max(size, 0)
                self.rows.append(row)
            elif kind == "d":
                self.rows.append([body[:-1].decode()])
            elif kind == "G":
                self.sock.sendall(b"".join(self.frame("d", line.encode() + b"\n") for line in self.upload) + self.frame("c", b""))
            elif kind == "C":
                self.tag = body[:-1].decode()
            elif kind == "E":
                failure = self.error(body)
                if failure.fatal:
                    raise failure
            elif kind == "N":
                self.notices.append(str(self.error(body)))
            elif kind == "A":
                self.notified.append(body[4:].split(b"\0")[1].decode())
            elif kind in "ZW":
                if failure:
                    raise failure
                return self.rows

    def __call__(self, sql):
        self.send(sql)
        return self.result()

    def confirm(self, position):
        """Tells a WAL sender that its stream has been stored up to a position, which is eight bytes."""
        self.put("d", b"r" + position * 3 + struct.pack("!q?", 0, False))

    def cancel(self):
        with dial(self.addr, 2) as sock:
            sock.sendall(struct.pack("!ii", 16, 80877102) + self.key)
            sock.recv(1)

    def close(self):
        self.file.close()
        self.sock.close()


class MySQL:
    """Has the same requests as Postgres. `tag` gives the last count of rows."""

    # CONNECT_WITH_DB, PROTOCOL_41, SSL, TRANSACTIONS, SECURE_CONNECTION, MULTI_STATEMENTS, MULTI_RESULTS and PLUGIN_AUTH
    CAPABILITIES = 0x8 | 0x200 | 0x800 | 0x2000 | 0x8000 | 0x10000 | 0x20000 | 0x80000

    def __init__(self, addr, password, database="", timeout=15):
        self.sock, self.notices, self.rows = dial(addr, timeout), [], []
        self.file = self.sock.makefile("rb")
        try:
            self.log_in(password.encode(), database.encode())
        except BaseException:
            self.close()
            raise

    def log_in(self, password, database):
        greeting = self.message().split(b"\0", 1)[1]
        nonce, head = greeting[4:12] + greeting[31:43], struct.pack("<IIB23x", self.CAPABILITIES, 1 << 24, 45)
        self.put(head)
        self.file.close()
        self.sock = TLS.wrap_socket(self.sock)
        self.file = self.sock.makefile("rb")
        once = hashlib.sha256(password).digest()
        proof = bytes(a ^ b for a, b in zip(once, hashlib.sha256(hashlib.sha256(once).digest() + nonce).digest()))
        self.put(head + b"admin\0\x20" + proof + database + b"\0caching_sha2_password\0")
        while (step := self.message())[0]:
            if step == b"\x01\x04":
                self.put(password + b"\0")

    def put(self, body):
        self.sock.sendall(struct.pack("<I", len(body) | self.number << 24) + body)
        self.number += 1

    def message(self):
        head = self.file.read(4)
        size = int.from_bytes(head[:3], "little")
        body = self.file.read(size)
        if len(head) < 4 or len(body) != size:
            raise OSError("closed")
        self.number = head[3] + 1
        if body[0] == 0xFF:
            raise Refused(body[3:].decode(errors="replace"), str(struct.unpack("<H", body[1:3])[0]))
        return body

    @staticmethod
    def integer(packet):
        first = packet.read(1)[0]
        return first if first < 251 else None if first == 251 else int.from_bytes(packet.read({252: 2, 253: 3, 254: 8}[first]), "little")

    def send(self, sql):
        self.number = 0
        self.put(b"\x03" + sql.encode())

    def result(self):
        self.rows, self.tag, more = [], None, True
        while more:
            packet = io.BytesIO(self.message())
            if columns := self.integer(packet):
                status = self.read_rows(columns)
            else:
                self.tag, _, status = f"OK {self.integer(packet)}", self.integer(packet), packet.read(1)[0]
            more = status & 8
        return self.rows

    def read_rows(self, columns):
        """Returns the server's status after them."""
        for _ in range(columns + 1):
            self.message()
        while (body := self.message())[0] != 0xFE:
            packet = io.BytesIO(body)
            self.rows.append([None if (size := self.integer(packet)) is None else packet.read(size).decode() for _ in range(columns)])
        self.tag = f"SELECT {len(self.rows)}"
        return body[3]

    __call__, close = Postgres.__call__, Postgres.close
