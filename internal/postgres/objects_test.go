package postgres

import (
	"testing"

	"cellmend/api"
)

func TestADeclarationThatReturnsIsMadeAgain(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	var revision uint64
	// declare waits until a query gives an answer.
	declare := func(objects *api.Objects, query, answer string) {
		t.Helper()
		revision++
		must(t, a.do(func() error {
			return a.engine.Features().Declarer.Declare(&api.Declaration{Revision: revision, Objects: objects})
		}))
		eventually(t, query+" gives "+answer, func() bool { return a.run(query) == answer })
	}
	const verifier = "select rolpassword from pg_authid where rolname = 'app'"
	first, second := a.run("create role app password 'first'", verifier), a.run("alter role app password 'second'", verifier)
	const noted = "select shobj_description(oid, 'pg_database') is not null from pg_database where datname = 'template0'"
	sound := &api.Objects{Roles: []*api.DeclaredRole{{Name: "app", Verifier: first}}}
	declare(sound, noted, "t")
	declare(&api.Objects{Roles: []*api.DeclaredRole{{Name: "app", Verifier: second}, {Name: "other", MemberOf: []string{"misspelt"}}}}, verifier, second)
	declare(sound, verifier, first)

	declare(sound, noted, "t")
	declare(nil, noted, "f")
	a.run("drop role app")
	declare(sound, verifier, first)
}
