package kind

import "testing"

func TestADeclaredRoleHasAnotherSaltOnEachShard(t *testing.T) {
	p := &Postgres{Roles: []Role{{Name: "app", PasswordFile: "app"}}}
	if _, err := p.ReadSecrets("shop", func(string) (string, error) { return "secret", nil }); err != nil {
		t.Fatal(err)
	}
	on := func(shard string) string { return p.Declaration(shard).GetObjects().GetRoles()[0].GetVerifier() }
	if first := on("s0001"); first == on("s0002") || first != on("s0001") {
		t.Errorf("s0001 has %s and then %s, and s0002 has %s", first, on("s0001"), on("s0002"))
	}
}
