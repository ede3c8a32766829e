package postgres

import (
	"os"
	"path/filepath"
	"testing"

	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/sealed/sealedtest"
)

// releasedSample returns a file that a release wrote. It must never be written again.
func releasedSample(t *testing.T, name string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// The ledgers of 0.2 have the format's second version, since they list a term that kept its primary.
func TestReleasedLedgersAreReadWhole(t *testing.T) {
	for _, name := range []string{"0.1/ledger", "0.2/ledger", "0.2/ledger-archived", "0.3/ledger"} {
		sample := releasedSample(t, name)
		l, err := decodeLedger(sample)
		if err != nil {
			t.Fatal(name, err)
		}
		sealedtest.KeptWhole(t, sample, l)
	}
}

// Version 0.2 writes an adoption plan as 0.1 does.
func TestReleasedSealedFilesAreReadWhole(t *testing.T) {
	for name, value := range map[string]any{"0.1/plan": new(adopt.Plan), "0.2/losses": new(integrity.Losses)} {
		sealedtest.ReadWhole(t, filepath.Join("testdata", name), value)
	}
}

// Version 0.2 kept the pause between two copies beside the data. Agents now keep it, so the file only has to do no harm.
func TestReplicaThatHasAReleasedPauseBetweenCopiesStartsAndTakesACopy(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	query(t, a.connect(), "insert into t values ('kept')")
	must(t, b.engine.home.Put("recopied", releasedSample(t, "0.2/recopy")))
	stop()
	b.stop()
	b.start()
	stop = replicate(a, b)
	b.shows("kept")
	stop()
	b.copyFrom(a)
	replicate(a, b)
	b.shows("kept")
}

func TestReleasedChunksAreReadWhole(t *testing.T) {
	for _, name := range []string{"0.1/chunk", "0.2/chunk"} {
		sample := releasedSample(t, name)
		head, records, err := decodeChunk(sample)
		if err != nil || string(records) != "records" {
			t.Fatalf("the records of %s are %q, with %v", name, records, err)
		}
		sealedtest.KeptWhole(t, sample, head)
	}
}

func TestReleasedAccessRulesAreRead(t *testing.T) {
	rules, err := hba.Unseal(string(releasedSample(t, "0.2/rules")), "secret")
	if err != nil || len(rules.Sets) != 1 || rules.Text != "hostssl shop app 10.0.0.0/8 scram-sha-256\n" {
		t.Fatalf("they are %+v, with %v", rules, err)
	}
	if got := rules.Sets[0].String(); got != `hostssl ["shop"] ["app"] 10.0.0.0 255.0.0.0 scram-sha-256`+"\n" {
		t.Errorf("the rule is %s", got)
	}
	// A primary of 0.2 leaves the spare copy as an earlier primary wrote it.
	stale, err := hba.Edited(hba.Default, nil).Seal("secret")
	must(t, err)
	if newest, err := hba.UnsealNewest(string(releasedSample(t, "0.2/rules")), stale, "secret"); err != nil || !newest.Same(rules) {
		t.Errorf("beside a spare copy they are %+v, with %v", newest, err)
	}
}
