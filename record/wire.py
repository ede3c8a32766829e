"""Small clients for the Redis and PostgreSQL protocols. They never retry."""

import base64, hashlib, hmac, os, socket, struct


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
    def __init__(self, addr, password, database="postgres", user="postgres", timeout=15, **more):
        self.addr, self.sock, self.notices, self.notified, self.rows = addr, dial(addr, timeout), [], [], []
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
                key = hmac.digest(
                    hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(said["s"]), int(said["i"])), b"Client Key", "sha256"
                )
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
        """All rows, as lists of text. Those that came before a failure stay in self.rows, and the last command's tag in self.tag."""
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

    def cancel(self):
        with dial(self.addr, 2) as sock:
            sock.sendall(struct.pack("!ii", 16, 80877102) + self.key)
            sock.recv(1)

    def close(self):
        self.file.close()
        self.sock.close()
