package drill

import (
	"math"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/console/text"
)

func TestWhatAPromotionPrintsIsRead(t *testing.T) {
	survey := &api.SiteSurvey{Shards: []*api.SiteShard{{BehindMicros: 2e6}, {BehindMicros: 2e6, Lossless: true}, {Lossless: true}, {}}}
	for _, line := range survey.GetShards() {
		line.Shard, line.Group, line.Primary, line.State = "s1", "far", "s1-a1", api.SiteState_SITE_STATE_PROMOTABLE
	}
	var kept []int64
	output := text.SiteStakes(new(api.SiteRequest), survey)
	for _, shown := range promotionsShown(output, time.Unix(10, 0)) {
		kept = append(kept, shown.Kept)
	}
	if !slices.Equal(kept, []int64{7.9e9, math.MaxInt64, math.MaxInt64, 0}) {
		t.Errorf("read %v from\n%s", kept, output)
	}
}
