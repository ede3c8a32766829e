package courier

import (
	"encoding/json"
	"net/http"
	"sync"
	"time"

	admissionv1 "k8s.io/api/admission/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// evictions has the latest try to evict one of each node's pods. The disruption budget refuses such a try, and the API keeps no trace of it.
type evictions struct {
	mu     sync.Mutex
	byNode map[string]eviction
}

type eviction struct {
	at time.Time
	// cordoned says that the node has been cordoned since, so that an uncordon calls the eviction off.
	cordoned bool
}

func (e *evictions) set(node string, to eviction) {
	if e.byNode == nil {
		e.byNode = map[string]eviction{}
	}
	e.byNode[node] = to
}

func (e *evictions) note(node string, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.set(node, eviction{at: now})
}

// assume notes an eviction unless this courier has known of one.
func (e *evictions) assume(node string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, known := e.byNode[node]; !known {
		e.set(node, eviction{at: time.Now()})
	}
}

func (e *evictions) forget(node string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.byNode, node)
}

// pending reports whether someone still wants a node emptied.
func (e *evictions) pending(node string, cordoned bool, life time.Duration, now time.Time) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	last, known := e.byNode[node]
	if !known {
		return false
	}
	if last.cordoned && !cordoned {
		last.at = time.Time{}
	}
	last.cordoned = cordoned
	e.set(node, last)
	return now.Sub(last.at) < life
}

// ServeHTTP is the admission webhook for evictions. It admits them all, and leaves the refusing to the budget, which holds while the courier is down.
func (c *Courier) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	const maxBytes = 1 << 20
	var review admissionv1.AdmissionReview
	if json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBytes)).Decode(&review) != nil || review.Request == nil {
		http.Error(w, "that is no admission review", http.StatusBadRequest)
		return
	}
	request := review.Request
	var asked struct {
		DeleteOptions metav1.DeleteOptions `json:"deleteOptions"`
	}
	_ = json.Unmarshal(request.Object.Raw, &asked) // most evictions have no options
	dry := request.DryRun != nil && *request.DryRun || len(asked.DeleteOptions.DryRun) > 0
	if !dry && request.Namespace == c.Namespace {
		pod, err := c.API.CoreV1().Pods(c.Namespace).Get(r.Context(), request.Name, metav1.GetOptions{})
		if err == nil && pod.Labels[instanceLabel] == c.Name && pod.Labels[heldLabel] != "" {
			c.evictions.note(pod.Spec.NodeName, time.Now())
		}
	}
	review.Request, review.Response = nil, &admissionv1.AdmissionResponse{UID: request.UID, Allowed: true}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(review) // the API server goes on without an answer
}
