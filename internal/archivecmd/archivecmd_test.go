package archivecmd

import (
	"strings"
	"testing"
)

func TestOnlyCommandsThatAreUnderstoodAreAccepted(t *testing.T) {
	const manual = "A=/a; if test -f $A/%f; then cmp -s %p $A/%f;\n else T=$(mktemp -p $A) && cp %p $T && sync $T && mv $T $A/%f && sync $A; fi"
	inFolder := func(kind Kind) Method { return Method{Kind: kind, Folder: "/a"} }
	tool := func(fetch string, absent int) Method { return Method{Kind: Tool, Fetch: fetch, Absent: absent} }
	for command, want := range map[string]Method{
		"":                 {Kind: Idle},
		"/bin/true":        {Kind: Idle},
		"test ! -e /a/off": {Kind: Idle},

		"cellmend-postgres archive /a %p":               inFolder(Atomic),
		`/usr/bin/cellmend-postgres archive "/a/" "%p"`: inFolder(Atomic),

		manual:                                 inFolder(Copy),
		"mountpoint -q /a && " + manual:        inFolder(Copy),
		"test ! -f /a/%f && cp %p /a/%f":       inFolder(Copy),
		`[ -f "/a/%f" ] || cp "%p" /a/%f`:      inFolder(Copy),
		"A=/a; test -e ${A}/%f || cp %p $A/%f": inFolder(Copy),

		"pgbackrest --compress-type=zst --compress-level-network=1 --no-archive-check --reset-archive-push-queue-max archive-push %p": tool(
			"pgbackrest --compress-level-network=1 archive-get %f %p", 1),
		"pgbackrest --stanza=a --pg1-path=$(pwd -P) archive-push %p": tool("pgbackrest --stanza=a --pg1-path=$(pwd -P) archive-get %f %p", 1),
		`envdir /etc/wal-g /opt/wal-g wal-push "%p"`:                 tool("envdir /etc/wal-g /opt/wal-g wal-fetch %f %p", 74),
		"WALG_S3_PREFIX=s3://b/a wal-g wal-push %p":                  tool("WALG_S3_PREFIX=s3://b/a wal-g wal-fetch %f %p", 74),
		"barman-wal-archive backup a %p":                             tool("barman-wal-restore backup a %f %p", 1),
		"barman-cloud-wal-archive --gzip -e AES256 s3://b a %p":      tool("barman-cloud-wal-restore s3://b a %f %p", 1),

		"sh /etc/archive.sh %p %f":                            {},
		"cp %p /a/%f":                                         {},
		"test ! -f /a/%f && gzip <%p >/a/%f":                  {},
		"test ! -f /a/%f && cp %p /a/%f &":                    {},
		"test ! -f /a/%f && cp %p /a/%f && cp %p /b/%f":       {},
		"test ! -f /a/%f && cp %p /a/%f && gzip /a/%f":        {},
		"test ! -f /a/%f && cp %p /a/%f && mv /a/%f /b/%f":    {},
		"test ! -f $HOME/%f && cp %p $HOME/%f":                {},
		"test ! -f ../a/%f && cp %p ../a/%f":                  {},
		"A=/a/$(stat -c %%d .); test -f $A/%f || cp %p $A/%f": {},
		"test -n $(scp %p h:/a/%f)":                           {},
		"true >/a/%f":                                         {},
		"rsync --inplace %p h:/a/%f":                          {},
		"cellmend-postgres archive $HOME %p":                  {},
		"cellmend-postgres archive /a %p || true":             {},
		"pgbackrest --stanza=a archive-push %p; cp %p /a/%f":  {},
		"wal-g wal-push %p &":                                 {},
		"wal-g wal-push %p | tee /tmp/log":                    {},
		"my-wal-g wal-push %p":                                {},
	} {
		want.Setting, want.Text = "archive_command", command
		got := Parse(command)
		if got != want {
			t.Errorf("%s\n is %+v,\nnot %+v", command, got, want)
		}
		if err := got.Check(); (err != nil) != (want.Kind == Unknown) || err != nil && strings.Contains(err.Error(), command) {
			t.Errorf("%s is judged with %v", command, err)
		}
	}
}

func TestALibraryOutranksTheCommand(t *testing.T) {
	settings := map[string]string{"archive_command": "true", "archive_library": "basic_archive", "basic_archive.archive_directory": "/a/"}
	if m := Of(settings); m.Kind != Atomic || m.Folder != "/a" {
		t.Errorf("basic_archive is %+v", m)
	}
	settings["archive_library"] = "mine"
	if err := Of(settings).Check(); err == nil || !strings.Contains(err.Error(), "archive_library") {
		t.Errorf("another library gave %v", err)
	}
}
