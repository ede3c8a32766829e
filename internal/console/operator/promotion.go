package operator

import (
	"context"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/transport"
)

const (
	// promotionsAtOnce is as many as an agent's own failovers. A shard that waited would share its machines with the others' returning clients.
	promotionsAtOnce = 256
	// promotionInterval comes between two tries at the shards that are left.
	promotionInterval = 200 * time.Millisecond
)

// Promotion is one run of `region promote`. It notes each shard's outcome in its survey, where one that fails stays promotable.
type Promotion struct {
	client  *Client
	request *api.SiteRequest
	survey  *api.SiteSurvey
	// patience is how long it goes on with no shard promoted.
	patience time.Duration
	// era is nil until the run has begun its own.
	era *api.Era
}

// NewPromotion changes nothing yet.
func (c *Client) NewPromotion(request *api.SiteRequest, survey *api.SiteSurvey, patience time.Duration) *Promotion {
	return &Promotion{client: c.in(request.GetSite()), request: request, survey: survey, patience: patience}
}

// Continue promotes the survey's promotable shards, each only at the stakes that the operator was shown.
// It returns early with any stranded shards that have become promotable, and may be called again once the operator agrees to those too.
func (p *Promotion) Continue(ctx context.Context) (more *api.SiteSurvey, err error) {
	if p.era == nil {
		if p.era, err = change[api.Era](ctx, p.client, anyCell, &api.BeginEraRequest{Asker: p.client.asker()}); err != nil {
			return nil, err
		}
	}
	for left, advanced := p.left(), time.Now(); ; {
		promotable := InState(p.survey, api.SiteState_SITE_STATE_PROMOTABLE)
		err = p.client.changeEach(ctx, promotable, promotionsAtOnce, p.order, api.SiteState_SITE_STATE_PROMOTED)
		if err == nil && p.left() > 0 {
			more, err = p.lookAgain(ctx)
		}
		if now := p.left(); now < left {
			left, advanced = now, time.Now()
		}
		if left == 0 || len(more.GetShards()) > 0 || time.Since(advanced) >= p.patience {
			return more, err
		}
		if !sched.Rest(ctx, promotionInterval) {
			return nil, ctx.Err()
		}
	}
}

// Finish has the agents give a primary to each shard whose promotion was committed and then cut short.
func (p *Promotion) Finish(ctx context.Context) error {
	for began := time.Now(); ; {
		err := p.client.changeEach(ctx, Unfinished(p.survey), promotionsAtOnce, p.order, api.SiteState_SITE_STATE_PROMOTED)
		if len(Unfinished(p.survey)) == 0 || time.Since(began) >= p.patience || !sched.Rest(ctx, promotionInterval) {
			return err
		}
	}
}

// Unfinished lists those shards. They are the promoted ones for which a survey gives a reason.
func Unfinished(survey *api.SiteSurvey) []*api.SiteShard {
	return slices.DeleteFunc(InState(survey, api.SiteState_SITE_STATE_PROMOTED), func(line *api.SiteShard) bool { return line.GetReason() == "" })
}

func (p *Promotion) left() int { return Unpromoted(p.survey) }

// Unpromoted counts the shards of a survey that need a promotion.
func Unpromoted(survey *api.SiteSurvey) int {
	return len(InState(survey, api.SiteState_SITE_STATE_PROMOTABLE)) + len(InState(survey, api.SiteState_SITE_STATE_STRANDED))
}

func (p *Promotion) order(line *api.SiteShard) transport.Message {
	return &api.PromoteRequest{
		Asker: p.client.asker(), Shard: line.GetShard(), Site: p.request.GetSite(), Lost: p.request.GetLost(), Era: p.era.GetNumber(),
		Waiver: line.GetWaiver(), Lossless: line.GetLossless(),
	}
}

// lookAgain surveys the shards afresh, and returns the stranded ones that have become promotable. A busy replica may have
// missed the first survey. And a promotion that was committed shows only in its record, if its answer was lost or its primary was slow.
func (p *Promotion) lookAgain(ctx context.Context) (*api.SiteSurvey, error) {
	fresh, err := p.client.SurveySite(ctx, p.request)
	if err != nil {
		return nil, err
	}
	latest := map[string]*api.SiteShard{}
	for _, line := range fresh.GetShards() {
		latest[line.GetShard()] = line
	}
	more := new(api.SiteSurvey)
	for i, line := range p.survey.GetShards() {
		now := latest[line.GetShard()]
		committed := line.GetState() == api.SiteState_SITE_STATE_PROMOTABLE && now.GetState() == api.SiteState_SITE_STATE_PROMOTED
		if committed || now != nil && line.GetState() == api.SiteState_SITE_STATE_STRANDED {
			if p.survey.Shards[i] = now; now.GetState() == api.SiteState_SITE_STATE_PROMOTABLE {
				more.Shards = append(more.Shards, now)
			}
		}
	}
	return more, nil
}
