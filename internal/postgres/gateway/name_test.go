package gateway

import "testing"

func TestAShardIsNamedByOptionHostOrDatabase(t *testing.T) {
	apart, standby := destination{shard: "s0007", database: "s0001.shop"}, destination{shard: "s0007", database: "s0001.shop", standby: true}
	byName := destination{shard: "s0001", database: "shop", asked: "s0001.shop"}
	for _, c := range []struct {
		options, host string
		want          destination
	}{
		{"", "", byName},
		{"", "db.example", byName},
		{"", "s0007.elsewhere.example", byName},
		{`-c application_name=a\ -ccellmend.shard=s0007`, "", byName},
		{"-c cellmend.shard=s0007", "", apart},
		{"-c work_mem=1MB\t-cCellmend.Shard=S0007 ", "db.example", apart},
		{"--cellmend.shard=s0002 --cellmend.shard=s0007_standby", "", standby},
		{"", "S0007.db.example", apart},
		{"", "s0007-standby.db.example", standby},
		{"-c cellmend.shard=s0007_standby", "s0007-standby.db.example", standby},
		{"-c cellmend.shard=s0002", "s0007.db.example", destination{}},
		{"-c cellmend.shard=", "", destination{}},
		{"-c cellmend.shard=s0007.shop", "", destination{}},
	} {
		got, err := findDestination(map[string]string{"database": "s0001.shop", "options": c.options}, c.host, []string{"db.example"})
		if got != c.want || (err != nil) != (c.want == destination{}) {
			t.Errorf("the options %q and the host %q lead to %+v, with %v", c.options, c.host, got, err)
		}
	}
}
