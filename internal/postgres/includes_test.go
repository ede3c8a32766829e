package postgres

import (
	"testing"

	"cellmend/internal/postgres/survey"
)

func TestAdoptionRefusesAConfigurationFileThatWouldComeIntoForce(t *testing.T) {
	t.Parallel()
	p, rewrite := newDebian(t, "")
	blocks := func() bool { return len(p.look().Judge(survey.Consent{}).Blocks) > 0 }
	if must(t, p.home.Put("data/postgresql.conf", []byte("# only a comment, caf\xe9\n"))); blocks() {
		t.Error("a file with no settings blocks")
	}
	if must(t, p.home.Put("data/postgresql.conf", []byte("# old\n\tstatement_timeout = 2s\n"))); !blocks() {
		t.Error("a file that is not in use does not block")
	}
	if rewrite("include '" + p.data + "/postgresql.conf'\n"); blocks() {
		t.Error("a file that is in use blocks")
	}
}
