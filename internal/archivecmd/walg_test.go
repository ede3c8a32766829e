package archivecmd

import (
	"testing"
	"testing/fstest"
)

func TestWALGsFolderIsFoundWhereverItIsSet(t *testing.T) {
	root := fstest.MapFS{}
	for name, content := range map[string]string{
		"home/pg/.walg.json":       `{"PGHOST": "/run", "WALG_FILE_PREFIX": "/usual"}`,
		"etc/env/WALE_FILE_PREFIX": "file://localhost/listed\n",
		"etc/env/WALG_S3_PREFIX":   "",
		"etc/cloud/WALG_GS_PREFIX": "gs://bucket/a\n",
		"etc/a.yaml":               "# WALG_S3_PREFIX: s3://old\r\nwalg_file_prefix: /named/\r\n",
		"etc/spare.yaml":           "WALG_FAILOVER_STORAGES:\n  near: {WALG_FILE_PREFIX: /spare}\nWALG_S3_PREFIX: s3://bucket/a\n",
	} {
		root[name] = &fstest.MapFile{Data: []byte(content)}
	}
	for command, want := range map[string]string{
		"wal-g wal-push %p":                             "/usual",
		`WALG_FILE_PREFIX="/given" wal-g wal-push %p`:   "/given",
		"wal-g --walg-file-prefix /flagged wal-push %p": "/flagged",
		"envdir /etc/env/ /opt/wal-g wal-push %p":       "/listed",
		"wal-g --config=/etc/a.yaml wal-push %p":        "/named",
		"wal-g wal-push %p --config /etc/spare.yaml":    "",
		"envdir /etc/cloud wal-g wal-push %p":           "",
		"WALG_S3_PREFIX=s3://b/a wal-g wal-push %p":     "",
	} {
		m := Parse(command)
		if got, err := m.WALGFolder(root, "/home/pg"); got != want || err != nil || !m.RunsWALG() {
			t.Errorf("%s has the folder %q (%v), not %q", command, got, err, want)
		}
	}
	if Parse("pgbackrest --stanza=wal-g archive-push %p").RunsWALG() || Parse("true").RunsWALG() {
		t.Error("another command is taken for WAL-G")
	}
}
