package kind

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"cellmend/api"
)

// The limits of a delay. It is kept in steps of up to two seconds, so a shorter one would mean little.
const leastDelay, mostDelay = time.Second, 30 * 24 * time.Hour

// Report is one kind of replica for reports, which each shard of a group has.
type Report struct {
	// Placement gives the number of replicas by cell.
	Placement map[string]int `yaml:"placement"`
	// Settings take the place of the shard's of the same names.
	Settings map[string]string `yaml:"settings,omitempty"`
	Delay    time.Duration     `yaml:"delay,omitempty"`
}

// Reports returns a group's replicas for reports, by name.
func (b Blocks) Reports() map[string]Report {
	if b.Postgres == nil {
		return nil
	}
	return b.Postgres.Reports
}

func (p *Postgres) checkReports(shards int) (string, error) {
	for _, name := range slices.Sorted(maps.Keys(p.Reports)) {
		key, report := "reports."+name, p.Reports[name]
		switch {
		case !regexp.MustCompile(`^[a-z][a-z0-9]{0,19}$`).MatchString(name) || name == "standby" || name == "primary":
			return key, fmt.Errorf("%q can't name a report: use up to 20 letters and digits, a letter first, and not standby or primary", name)
		case len(report.Placement) == 0:
			return key, errors.New("a report needs a placement, such as {c: 1}")
		case report.Delay != 0 && (report.Delay < leastDelay || report.Delay > mostDelay):
			return key + ".delay", fmt.Errorf("the delay must be from %v to %gh", leastDelay, mostDelay.Hours())
		}
		for _, setting := range slices.Sorted(maps.Keys(report.Settings)) {
			if strings.HasPrefix(setting, "archive_") || strings.HasPrefix(setting, "cellmend.") {
				return key + ".settings." + setting, fmt.Errorf("%s is the same for all of a shard's replicas", setting)
			}
		}
		if at, err := p.checkSettings(report.Settings, shards); err != nil {
			return key + "." + at, err
		}
	}
	return "", nil
}

func (p *Postgres) reports(shard string) (reports []*api.Report) {
	for name, report := range p.Reports {
		settings := listSettings(report.Settings, shard)
		reports = append(reports, &api.Report{Name: name, Settings: settings, DelayMs: uint32(report.Delay.Milliseconds())})
	}
	slices.SortFunc(reports, func(a, b *api.Report) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return reports
}
