package api

import (
	"slices"
	"strings"
)

// A replica for reports is an observer with settings of its own. Its id ends with reportMark and the name of its Report, so everything that
// knows the replica knows its kind, a signed placement covers that, and no change can make it a member. No other name has the mark.
const reportMark = "_"

// ForReport returns the id of a replica for a report, given the one that it would otherwise have. The report may be "".
func ForReport(id, report string) string {
	if report == "" {
		return id
	}
	return id + reportMark + report
}

// CutReport undoes ForReport.
func CutReport(id string) (plain, report string, isForReports bool) {
	return strings.Cut(id, reportMark)
}

// ReportOf returns the name of the report that a replica is for, or "".
func ReportOf(id string) string {
	_, report, _ := CutReport(id)
	return report
}

// IsForReports reports whether the replica is one that may never join a cohort.
func (m *Member) IsForReports() bool { return ReportOf(m.GetId()) != "" }

// ForReport returns the declaration as the replicas for a report get it. It is d itself if that has no such report.
func (d *Declaration) ForReport(name string) *Declaration {
	i := slices.IndexFunc(d.GetReports(), func(r *Report) bool { return r.GetName() == name })
	if i < 0 {
		return d
	}
	own, report := d.CloneVT(), d.GetReports()[i]
	own.Settings = slices.DeleteFunc(own.GetSettings(), func(shared string) bool {
		name, _, _ := strings.Cut(shared, "=")
		return slices.ContainsFunc(report.GetSettings(), func(setting string) bool { return strings.HasPrefix(setting, name+"=") })
	})
	own.Settings, own.DelayMs = append(own.GetSettings(), report.GetSettings()...), report.GetDelayMs()
	slices.Sort(own.GetSettings())
	return own
}

// Withheld is how much of its log a replica holds back for its delay. That is no lag.
func (s *Status) Withheld() uint64 {
	if due := s.GetDueIndex(); due > 0 {
		return max(s.GetPosition().GetIndex(), due) - due
	}
	return 0
}
