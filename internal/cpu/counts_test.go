package cpu

import (
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// spawn starts a shell on the first processor that the test may use.
func spawn(t *testing.T, script string) int {
	t.Helper()
	child := exec.Command("sh", "-c", script)
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Process.Kill(); _ = child.Wait() })
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for i := 0; one.Count() == 0; i++ {
		if allowed.IsSet(i) {
			one.Set(i)
		}
	}
	if err := unix.SchedSetaffinity(child.Process.Pid, &one); err != nil {
		t.Fatal(err)
	}
	return child.Process.Pid
}

const spin = "while :; do :; done"

func TestAStoppedProcessHasHadItsSilenceAndAStarvedOneHasNot(t *testing.T) {
	stopped, starved := spawn(t, spin), spawn(t, spin)
	for range 4 {
		spawn(t, spin)
	}
	if err := syscall.Kill(stopped, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	for Of(stopped).Runnable {
		time.Sleep(time.Millisecond)
	}
	began, before := time.Now(), []Counts{Of(stopped), Of(starved)}
	for Of(starved).Ran < before[1].Ran+30*time.Millisecond {
		time.Sleep(10 * time.Millisecond)
	}
	now, silence := Of(starved), time.Since(began)
	if had := now.Had(silence, before[1]); had <= 0 || had > silence/2 || now.Waited <= before[1].Waited {
		t.Errorf("with a fifth of a processor, a process had %v of %v, and its counts went from %+v to %+v", had, silence, before[1], now)
	}
	if had := Of(stopped).Had(silence, before[0]); had < silence*9/10 {
		t.Errorf("a stopped process had %v of %v", had, silence)
	}
}

func TestHad(t *testing.T) {
	const s = time.Second
	earlier := Counts{Ran: 10 * s, Waited: 10 * s}
	for name, c := range map[string]struct {
		now  Counts
		want time.Duration
	}{
		"gone":                  {Counts{}, 4 * s},
		"asleep":                {earlier, 4 * s},
		"still in the queue":    {Counts{Ran: 10 * s, Waited: 10 * s, Runnable: true}, 0},
		"out of the queue":      {Counts{Ran: 10 * s, Waited: 13 * s}, s},
		"many threads waited":   {Counts{Ran: 11 * s, Waited: 30 * s}, s},
		"spinning":              {Counts{Ran: 14 * s, Waited: 10 * s, Runnable: true}, 4 * s},
		"spinning on two":       {Counts{Ran: 18 * s, Waited: 10 * s, Runnable: true}, 4 * s},
		"spinning among others": {Counts{Ran: 12 * s, Waited: 12 * s, Runnable: true}, 2 * s},
	} {
		if had := c.now.Had(4*s, earlier); had != c.want {
			t.Errorf("%s: had %v of 4s, want %v", name, had, c.want)
		}
	}
}
