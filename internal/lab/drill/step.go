package drill

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"cellmend/internal/config"
	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
)

// step is one entry of the timeline.
type step struct {
	index  int
	action *action
	label  string
	// where is its file and line, for messages.
	where string

	at time.Duration
	// A fault stands for a time between these two. With none, it stands to the end.
	shortest, longest time.Duration
	// It happens once in each period, times times or else up to until. A stream
	// comes at a random point of its period, which until cuts short, and hits one
	// target unless it says.
	period, until time.Duration
	times         int
	stream        bool
	// One that flaps stands for flap at a time, with gap between.
	flap, gap time.Duration

	target, peers *target
	as            string
	// fault lacks its targets, and settings are the choices for its setting.
	fault    lab.Fault
	settings []wrongSetting
	args     []string
	file     string
	mayFail  bool
	// amidFaults says that its command is given again if another fault hinders it.
	amidFaults bool
}

// tail is how long the load goes on after the last step, if the file does not say.
const tail = 3 * time.Second

// occurrence is one time that a step happens.
type occurrence struct {
	*step
	// random is the same on every machine.
	random    *rand.Rand
	at, lasts time.Duration
	first     bool
}

func (s *step) occurrences(seed uint64) iter.Seq[occurrence] {
	return func(yield func(occurrence) bool) {
		for n := 0; s.times == 0 || n < s.times; n++ {
			o := occurrence{step: s, random: rand.New(rand.NewPCG(seed, uint64(s.index)<<40|uint64(n))), at: s.at + time.Duration(n)*s.period, first: n == 0}
			if s.times == 0 && o.at >= s.until {
				return
			}
			if s.stream {
				o.at += time.Duration(o.random.Int64N(int64(min(s.period, s.until-o.at))))
			}
			o.lasts = s.shortest + time.Duration(o.random.Int64N(int64(s.longest-s.shortest)+1))
			if !yield(o) {
				return
			}
		}
	}
}

// end is when its last fault is over.
func (s *step) end() time.Duration {
	last := s.until
	if s.times > 0 {
		last = s.at + time.Duration(s.times-1)*s.period
	}
	return last + s.longest
}

func (r *reader) readTimeline() error {
	if len(r.file.Timeline) > maxSteps {
		return r.Errorf("timeline", "there are more than the limit of %d steps; repeat one with every or per-second", maxSteps)
	}
	r.Length = cmp.Or(r.overrides.Length, r.file.Length.or(r.size, 0).D())
	if r.Length > maxLength {
		return r.Errorf("length", "a drill lasts %v at most", maxLength)
	}
	length := r.Length
	for i, written := range r.file.Timeline {
		s := &step{index: i, label: string(written.Label), as: string(written.As), mayFail: written.MayFail, amidFaults: written.AmidFaults, file: written.File}
		path := fmt.Sprintf("timeline[%d]", i)
		s.where = strings.TrimSuffix(r.Errorf(path, "").Error(), ": ")
		for _, part := range []func(string, *stepSection, *step) error{r.readAction, r.readTiming, r.readTargets, r.readFault} {
			if err := part(path, &written, s); err != nil {
				return err
			}
		}
		if r.Length > 0 && s.end() > r.Length {
			return r.Errorf(path, "this step ends at %v, after the drill's length of %v", s.end(), r.Length)
		}
		r.steps, length = append(r.steps, s), max(length, s.end()+tail)
	}
	r.Length = cmp.Or(r.Length, length, tail)
	return nil
}

func (r *reader) readAction(path string, w *stepSection, s *step) (err error) {
	if s.action, err = actionNamed(string(w.Do)); err != nil {
		return r.Errorf(path+".do", "%v", err)
	}
	for _, other := range actions() {
		for _, field := range other.fields {
			if r.Has(path+"."+field) && !slices.Contains(s.action.fields, field) {
				return r.Errorf(path+"."+field, "%s takes no %s", s.action.name, field)
			}
		}
	}
	for field, name := range map[string]string{"label": s.label, "as": s.as} {
		if name != "" && config.CheckName(name) != nil {
			return r.Errorf(path, "%s: %v", field, config.CheckName(name))
		}
	}
	if s.action.name == doTimeWrites && (s.label == "" || !r.Has(path+".for") && !r.Has(path+".until")) {
		return r.Errorf(path, "time-writes needs a label, and a for or an until")
	}
	if s.action.name == doMeasure && (s.label == "" || w.Target != nil || !r.Has(path+".for") && !r.Has(path+".until") || r.Has(path+".every") || r.Has(path+".per-second")) {
		return r.Errorf(path, "measure happens once, with a label and a for or an until, and has no target")
	}
	return nil
}

func (r *reader) readTiming(path string, w *stepSection, s *step) error {
	has := func(field string) bool { return r.Has(path + "." + field) }
	s.at, s.shortest, s.flap = w.At.or(r.size, moment{}).in(r.Length), w.For.or(r.size, 0).D(), w.Flap.D()
	s.gap = cmp.Or(w.Gap.D(), s.flap)
	s.longest, s.period = cmp.Or(w.UpTo.D(), s.shortest), w.Every.or(r.size, 0).D()
	s.times, s.until = w.Times.or(r.size, 0), w.Until.or(r.size, moment{}).in(r.Length)
	rate, stream := scaled(r, w.PerSecond)
	once := !has("every") && !has("per-second")
	if once && has("until") && !has("for") && !has("up-to") && s.action.is(stands) {
		s.shortest, s.longest = s.until-s.at, s.until-s.at
	}
	switch {
	case s.at < 0 || s.until < 0:
		return r.Errorf(path, "a time back from the end needs a length that is longer")
	case has("until") && s.until <= s.at:
		return r.Errorf(path+".until", "this step would stop before it starts")
	case max(s.at, s.longest, s.period, s.until) > maxLength || float64(s.times)*float64(s.period) > float64(maxLength):
		return r.Errorf(path, "a drill lasts %v at most", maxLength)
	case has("for") && (s.shortest == 0 || !s.action.is(stands) || s.action.name == doDestroy):
		return r.Errorf(path+".for", "for is a time above zero, and only for a fault that can be ended, which %s is not at this size", s.action.name)
	case s.longest < s.shortest || s.longest > 0 && s.shortest == 0:
		return r.Errorf(path+".up-to", "up-to goes with a shorter for")
	case has("flap") && (s.flap < 10*time.Millisecond || s.shortest == 0):
		return r.Errorf(path+".flap", "flap is 10ms or more, and goes with for")
	case has("gap") && (s.gap < 10*time.Millisecond || s.flap == 0):
		return r.Errorf(path+".gap", "gap is 10ms or more, and goes with flap")
	case has("every") && has("per-second"):
		return r.Errorf(path+".per-second", "give every or per-second, not both")
	case has("every") && s.period < time.Second/maxPerSecond, has("per-second") && (rate > maxPerSecond || rate < 1e-5):
		return r.Errorf(path, "a step comes from once a day to %d times a second", maxPerSecond)
	case has("times") && (s.times == 0 || has("until") || !has("every")):
		return r.Errorf(path+".times", "times is 1 or more, and goes with every, in place of until")
	case has("until") && once && (has("for") || !s.action.is(stands)):
		return r.Errorf(path+".until", "until ends a step that repeats, or takes the place of for")
	}
	if s.stream = stream; stream {
		s.period = time.Duration(float64(time.Second) / rate)
	}
	switch {
	case s.period == 0:
		s.times = 1
	case s.times == 0 && !has("until") && r.Length == 0:
		return r.Errorf(path, "say when this step stops, with times or until, or give the drill a length")
	case s.times == 0 && !has("until"):
		s.until = r.Length - s.longest - min(tail, r.Length/2)
	}
	if s.times == 0 && s.until <= s.at {
		return r.Errorf(path, "the drill's length leaves no time for this step")
	}
	return nil
}

func (r *reader) readTargets(path string, w *stepSection, s *step) (err error) {
	if w.Target == nil && (!s.action.is(untargeted) || s.as != "") {
		return r.Errorf(path, "%s needs a target", s.action.name)
	}
	if w.Target != nil {
		if s.target, err = r.readTarget(path+".target", w.Target, s, s.action.kind); err != nil {
			return err
		}
		if s.stream && s.target.count == 0 && s.target.share == 0 {
			s.target.count = 1
		}
	}
	if w.Peers != nil {
		if s.peers, err = r.readTarget(path+".peers", w.Peers, s, kindCell); err != nil {
			return err
		}
	}
	if s.as != "" {
		if r.sets[s.as] != nil || s.times != 1 {
			return r.Errorf(path+".as", "a set is named once, by a step that happens once")
		}
		r.sets[s.as] = s
	}
	return nil
}

func (r *reader) readFault(path string, w *stepSection, s *step) error {
	if s.args = append(slices.Clone(s.action.command), w.Args...); w.AcceptDataLoss {
		s.args = append(s.args, "--accept-data-loss", "--yes")
	}
	if s.action.name == doCommand && (len(s.args) == 0 || !slices.Contains(operatorCommands(), s.args[0])) {
		return r.Errorf(path+".args", "args start with one of %s", strings.Join(operatorCommands(), ", "))
	}
	if s.action.inject == "" {
		return nil
	}
	s.fault = lab.Fault{
		Action: s.action.inject, OneWay: w.OneWay, Delay: w.Delay.D(), Percent: int(math.Round(100 * float64(cmp.Or(w.Drop, w.Take)))),
		Count: w.Requests, Image: string(w.Image), LargerThan: int(w.LargerThan), Mbit: w.Mbit, Value: string(cmp.Or(w.Writer, w.Process)),
	}
	if w.Backward {
		s.fault.Delay = -s.fault.Delay
	}
	if w.Live {
		s.fault.Value = lab.Live
	}
	if w.NewOnly {
		s.fault.Value = lab.NewOnly
	}
	if request := string(w.Request); request != "" {
		s.fault.Method = strings.ToUpper(request[:1]) + request[1:] + "Request"
	}
	if s.action.name == doSet {
		if err := r.readSetting(path, w, s); err != nil {
			return err
		}
	}
	if err := s.fault.Validate(); err != nil {
		return r.Errorf(path, "%v", err)
	}
	info, _ := s.fault.Action.Info() // Validate has found it
	if kind := lab.Kind(s.target.kind); !s.target.composite() && !slices.Contains(info.Kinds, kind) {
		return r.Errorf(path+".target", "%s does not apply to a target of kind %s", s.action.name, kind)
	}
	if s.action.kind == kindMachine && s.target.kind != kindMachine {
		return r.Errorf(path+".target", "%s takes a target of kind machine", s.action.name)
	}
	if taker := map[lab.Action]lab.Action{lab.DiskRollback: lab.DiskImage, lab.StoreRestore: lab.StoreBackup}[s.fault.Action]; taker != "" &&
		!slices.ContainsFunc(r.steps, func(e *step) bool { return e.fault.Action == taker && e.fault.Image == s.fault.Image && e.at < s.at }) {
		return r.Errorf(path+".image", "no earlier %s step takes the image %q", taker, s.fault.Image)
	}
	return nil
}

func (r *reader) readSetting(path string, w *stepSection, s *step) error {
	setting, value := string(w.Setting), string(w.Value)
	s.settings = slices.DeleteFunc(wrongSettings(), func(wrong wrongSetting) bool {
		return setting != "" && wrong.setting != setting || value != "" && wrong.value != value
	})
	if setting == "read-only" && value == "yes" && s.target.role == rolePrimary {
		s.settings = []wrongSetting{{setting: setting, value: value, repair: history.PrimaryMisconfigured}}
	}
	if len(s.settings) == 0 {
		return r.Errorf(path+".setting", "the wrong settings are fetch, apply, ack or read-only with no; source with none or other; and for a primary, read-only with yes")
	}
	s.fault.Setting, s.fault.Value = s.settings[0].setting, s.settings[0].value
	return nil
}

func operatorCommands() []string {
	return []string{"apply", "status", "faults", "explain", "history", doSwitchover, "failover", "drain", "undrain", doReplace, doHold, "release", "store", "backup", "restore", "region", "retire", "publish", "token"}
}
