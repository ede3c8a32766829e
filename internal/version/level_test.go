package version

import (
	"strings"
	"testing"
)

type peer struct {
	build string
	level uint32
}

func (p peer) GetBuild() string { return p.build }
func (p peer) GetLevel() uint32 { return p.level }

func TestOnlyAPeerBelowTheLeastLevelIsRefused(t *testing.T) {
	for p, refused := range map[peer]bool{
		{"", 0}: true, {"0.1", 0}: true, {"0.2", 0}: true, {"other", MinLevel - 1}: true,
		{"0.3", 0}: true,
		{"0.4", 4}: false, {"0.4", 5}: false, {Release, Level}: false, {"1.0", Level + 1}: false,
	} {
		err := Check("a1", p)
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "upgrade the whole fleet to 0.4 (commit 8501e6a8) first") {
			t.Errorf("%v: %v", p, err)
		}
	}
}
