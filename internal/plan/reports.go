package plan

import (
	"maps"
	"slices"
	"time"

	"cellmend/api"
)

// fillReports gives the shard its replicas for reports.
func (d *draft) fillReports() error {
	reports := d.group.Reports()
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		if _, err := d.add(reports[name].Placement, true, name); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shard) reportDifferences() []string {
	values := func(d *api.Declaration) map[string]string {
		found := map[string]string{}
		for _, report := range d.GetReports() {
			found["report "+report.GetName()+", delay"] = (time.Duration(report.GetDelayMs()) * time.Millisecond).String()
			s.noteSettings(found, "report "+report.GetName()+", ", report.GetSettings())
		}
		return found
	}
	return differ(values(s.was.GetDeclaration()), values(s.Spec.GetDeclaration()))
}

// vetReports puts each change of a report's settings to a primary. They get no trial, since a failure would stop no member.
func (a *applier) vetReports(plan *Plan) error {
	changed := map[string]map[string]*api.Declaration{}
	for _, s := range plan.Shards {
		for _, report := range s.Spec.GetDeclaration().GetReports() {
			if s.record == nil || len(report.GetSettings()) == 0 || hasSettingsOf(s.was.GetDeclaration(), report) {
				continue
			}
			what := s.Spec.GetGroup() + ", report " + report.GetName()
			if changed[what] == nil {
				changed[what] = map[string]*api.Declaration{}
			}
			changed[what][s.Spec.GetShard()] = s.Spec.GetDeclaration().ForReport(report.GetName())
		}
	}
	for _, what := range slices.Sorted(maps.Keys(changed)) {
		if err := a.vet(what, changed[what], true); err != nil {
			return err
		}
	}
	return nil
}

func hasSettingsOf(d *api.Declaration, report *api.Report) bool {
	return slices.ContainsFunc(d.GetReports(), func(old *api.Report) bool {
		return old.GetName() == report.GetName() && slices.Equal(old.GetSettings(), report.GetSettings())
	})
}
