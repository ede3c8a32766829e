package backupplan

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/internal/archivecmd"
)

func folder() *Plan { return &Plan{Repository: map[string]string{"path": "/mnt/archive"}} }

func TestCheckNamesTheKeyAndRepeatsNoSecret(t *testing.T) {
	for key, spoil := range map[string]func(*Plan){
		"":                         func(*Plan) {},
		"repository":               func(p *Plan) { p.Repository = nil },
		"repository.path":          func(p *Plan) { p.Repository["path"] = "/mnt/my archive" },
		"repository.type":          func(p *Plan) { p.Repository["type"] = "tape" },
		"repository.bucket":        func(p *Plan) { p.Repository["bucket"] = "b" },
		"repository.s3-key-secret": func(p *Plan) { p.Repository["s3-key-secret"] = "hunter2" },
		"repository.cipher-type":   func(p *Plan) { p.Repository["cipher-type"] = "aes-256-cbc" },
		"credentials":              func(p *Plan) { p.Credentials = "keys.conf" },
		"every":                    func(p *Plan) { p.Every = -time.Hour },
		"full-every":               func(p *Plan) { p.FullEvery = time.Hour },
		"window":                   func(p *Plan) { p.Window = "at night" },
		"keep-full":                func(p *Plan) { p.KeepDays, p.KeepFull = 1, 1 },
		"per-host":                 func(p *Plan) { p.PerHost = -1 },
	} {
		p := folder()
		spoil(p)
		if at, err := p.Check(); at != key || (err == nil) != (key == "") || strings.Contains(fmt.Sprint(err), "hunter2") {
			t.Errorf("want an error at %q, got %v at %q", key, err, at)
		}
	}
}

func TestAPlanReachesAReplicaAsSettingsThatTheArchiveGateAccepts(t *testing.T) {
	p := folder()
	p.Credentials = "/etc/keys/{shard}.conf"
	want := p.For("s0007")
	settings := want.Settings()
	if got, err := In([]string{"a=b", Setting + "=" + settings[Setting]}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if method := archivecmd.Of(settings); method.Kind != archivecmd.Tool {
		t.Errorf("the gate takes the command for %+v", method)
	}
	if o := want.Options(); !slices.Contains(o, "--config=/etc/keys/s0007.conf") || !slices.Contains(o, "--repo1-path=/mnt/archive/s0007") {
		t.Errorf("the options %q are not the shard's own", o)
	}
	if _, err := In([]string{Setting + `={"version":2}`}); err == nil {
		t.Error("a later format was read")
	}
}

func TestALargeGroupIsSpreadOverItsWindowAndItsFullBackupsOverTheWeek(t *testing.T) {
	p := folder()
	p.Window = "22:00-02:00"
	now := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	hours, days := map[int]int{}, map[time.Weekday]int{}
	for i := range 2800 {
		s := p.For(fmt.Sprintf("s%04d", i))
		due := s.Due(now)
		if due.After(now) || !s.Due(due.Add(day-1)).Equal(due) || !s.Due(due.Add(day)).Equal(due.Add(day)) {
			t.Fatalf("%s does not fall due once a day from %v", s.Name, due)
		}
		hours[due.Hour()]++
		days[s.FullDue(now).Weekday()]++
	}
	for _, hour := range []int{22, 23, 0, 1} {
		if len(hours) != 4 || hours[hour] < 600 {
			t.Fatalf("backups by hour: %v", hours)
		}
	}
	for weekday := range time.Weekday(7) {
		if days[weekday] < 320 {
			t.Fatalf("full backups by day: %v", days)
		}
	}
}
