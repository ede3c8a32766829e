package courier

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/fake"

	"cellmend/api"
	"cellmend/deploy/kubernetes/parcel"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// world is three nodes a, b and c, whose shards can do without any one of them.
type world struct {
	t *testing.T
	*shift
	// drains has each drained host's reason.
	drains                map[string]string
	cordoned, down, leads map[string]bool
	agentsDown            bool
}

func newWorld(t *testing.T) *world {
	c := &Courier{API: fake.NewClientset(), Settings: Settings{Name: "shop", Namespace: "ns", ReturnAfter: metav1.Duration{Duration: time.Hour}}}
	c.Anchor.Labels = map[string]string{instanceLabel: "shop", heldLabel: "true"}
	w := &world{t: t, drains: map[string]string{}, cordoned: map[string]bool{}, down: map[string]bool{}, leads: map[string]bool{}}
	w.shift = &shift{Courier: c, cluster: newCluster(c.API, c.Settings), orders: w}
	w.expect("a: held, b: held, c: held")
	return w
}

func (w *world) bears(host string) error {
	for _, other := range []string{"a", "b", "c"} {
		if other != host && (w.down[other] || w.drains[other] != "") {
			return errors.New("a shard would stop")
		}
	}
	return nil
}

func (w *world) drain(_ context.Context, host *api.PlacedHost, reason string) error {
	if err := w.bears(host.GetName()); err != nil && reason != "" {
		return err
	}
	w.drains[host.GetName()] = reason
	return nil
}

func (w *world) spare(_ context.Context, host string) error {
	if w.leads[host] {
		return errors.New("it has a primary")
	}
	return w.bears(host)
}

func (w *world) view() *view {
	v := &view{placement: new(api.Placement)}
	for _, name := range []string{"a", "b", "c"} {
		p := &place{node: &node{name: name, ready: !w.down[name], cordoned: w.cordoned[name]}, hostName: name, seated: true}
		p.host = &api.PlacedHost{Name: name, Alive: !w.down[name], Drained: w.drains[name] != "", LastDrain: &api.Hold{Reason: w.drains[name]}}
		if !w.down[name] {
			p.control, p.hosting = &parcel.Report{Delivery: "d"}, &parcel.Report{Delivery: "d"}
		}
		if pod, err := w.cluster.podAPI().Get(w.t.Context(), w.cluster.anchorName(name), metav1.GetOptions{}); err == nil {
			p.anchor = pod
		}
		if v.places = append(v.places, p); w.agentsDown {
			v.placement, p.host = nil, nil
		}
	}
	return v
}

// expect lets the courier settle. At no step may it let two nodes go.
func (w *world) expect(want string) {
	w.t.Helper()
	var got string
	for range 5 {
		w.steer(w.t.Context(), w.view())
		var states []string
		for _, p := range w.view().places {
			state := map[bool]string{true: "free", false: "held"}[released(p.anchor)]
			if p.anchor == nil {
				state = "gone"
			}
			if w.drains[p.name] != "" {
				state += " drained"
			}
			states = append(states, p.name+": "+state)
		}
		if got = strings.Join(states, ", "); strings.Count(got, "held") < 2 {
			w.t.Fatal("two nodes may go at once:", got)
		}
	}
	if got != want {
		w.t.Fatalf("got  %s\nwant %s", got, want)
	}
}

// evict does what the API server does.
func (w *world) evict(name, options string) {
	review := fmt.Sprintf(`{"request": {"uid": "1", "namespace": "ns", "name": %q, "object": {"deleteOptions": {%s}}}}`, w.cluster.anchorName(name), options)
	answer := httptest.NewRecorder()
	w.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(review)))
	if !strings.Contains(answer.Body.String(), `"allowed":true`) {
		w.t.Fatal(answer.Body)
	}
	pod, err := w.cluster.podAPI().Get(w.t.Context(), w.cluster.anchorName(name), metav1.GetOptions{})
	if check(w.t, err); released(pod) {
		check(w.t, w.cluster.remove(w.t.Context(), pod))
	}
}

func TestANodeIsFreeOnlyWhileItCanBeSpared(t *testing.T) {
	w := newWorld(t)
	w.cordoned["a"], w.leads["a"] = true, true
	w.expect("a: held drained, b: held, c: held")
	w.leads["a"] = false
	w.expect("a: free drained, b: held, c: held")
	w.down["b"] = true
	w.expect("a: held drained, b: held, c: held")
	w.down["b"] = false
	w.expect("a: free drained, b: held, c: held")
	w.agentsDown = true
	w.expect("a: held drained, b: held, c: held")
	w.agentsDown, w.cordoned["a"] = false, false
	w.expect("a: held, b: held, c: held")
}

func TestTheNodeThatIsBeingEmptiedGoesFirstAndAlone(t *testing.T) {
	w := newWorld(t)
	w.cordoned = map[string]bool{"a": true, "b": true, "c": true}
	w.expect("a: free drained, b: held, c: held")
	w.evict("c", "")
	w.expect("a: held, b: held, c: free drained")
	w.evict("c", "")
	w.evict("b", "")
	w.expect("a: held, b: held, c: gone drained")
	w.down["c"], w.cordoned["c"] = true, false
	w.expect("a: held, b: held, c: held drained")
	w.down["c"] = false
	w.expect("a: held, b: free drained, c: held")
}

func TestACordonedNodeThatIsNeededGetsItsAnchorBack(t *testing.T) {
	w := newWorld(t)
	w.cordoned["a"], w.down["b"] = true, true
	check(t, w.cluster.remove(t.Context(), w.view().places[0].anchor))
	w.expect("a: held, b: held, c: held")
}

func TestAnEvictionBecomesADrainThatOutlastsTheCourier(t *testing.T) {
	w := newWorld(t)
	w.evict("b", `"dryRun": ["All"]`)
	w.expect("a: held, b: held, c: held")
	w.evict("b", "")
	w.expect("a: held, b: free drained, c: held")
	w.evict("b", "")
	w.evictions.forget("b")
	w.expect("a: held, b: gone drained, c: held")
	w.ReturnAfter.Duration = 0
	w.expect("a: held, b: held, c: held")
}

func TestTheCourierLeavesOthersDrainsAndDeadNodesAlone(t *testing.T) {
	w := newWorld(t)
	w.drains["a"] = "a new disk"
	w.expect("a: held drained, b: held, c: held")
	w.drains["a"], w.down["b"], w.cordoned["b"] = "", true, true
	w.expect("a: held, b: free, c: held")
}

func TestNoMemberRestartsWhileANodeMayGoNorTheReverse(t *testing.T) {
	w := newWorld(t)
	calm := func() bool {
		v := w.view()
		v.overview = new(api.Overview)
		return w.calm(v)
	}
	if !calm() {
		t.Error("a whole fleet is not calm")
	}
	w.cordoned["a"], w.restarted = true, time.Now().Add(time.Hour)
	w.expect("a: held drained, b: held, c: held")
	w.restarted = time.Time{}
	w.expect("a: free drained, b: held, c: held")
	if w.evict("a", ""); calm() {
		t.Error("a member could be restarted just as an emptied node is switched off")
	}
}

func TestOnlyANodeThatAgentsHaveLongMissedIsUpgradedOutOfTurn(t *testing.T) {
	w := newWorld(t)
	broken := func() bool {
		v := w.view()
		v.places[0].host = nil
		w.noteBroken(v)
		return w.broken(v.places[0])
	}
	if broken() {
		t.Error("a host that restarts counts as broken")
	}
	if w.hostless["a"] = time.Now().Add(-time.Hour); !broken() {
		t.Error("no rollback would reach it")
	}
	if w.agentsDown = true; broken() {
		t.Error("a courier that reaches no agent would restart every node")
	}
}

func TestAPodIsReplacedOnlyOnceItsNodeCanBeSpared(t *testing.T) {
	w := newWorld(t)
	w.Revision = "new"
	pod, err := w.cluster.podAPI().Create(t.Context(), &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: "pod"}}, metav1.CreateOptions{})
	check(t, err)
	for _, leads := range []bool{true, false} {
		w.leads["a"] = leads
		v := w.view()
		v.places[0].pod = pod
		refusal := w.replacePod(t.Context(), v, v.places[0])
		if _, gone := w.cluster.podAPI().Get(t.Context(), "pod", metav1.GetOptions{}); (gone == nil) != leads || (refusal != nil) != leads {
			t.Errorf("with a primary %t: %v, %v", leads, refusal, gone)
		}
	}
}
