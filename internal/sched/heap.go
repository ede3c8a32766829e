package sched

import "time"

// timer is a deadline of either kind of scheduler, counted from that one's start.
type timer struct {
	at    time.Duration
	seq   uint64 // breaks ties in the order that timers were set
	index int
	fire  func()
}

type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].seq < h[j].seq
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(x any) {
	t := x.(*timer)
	t.index = len(*h)
	*h = append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], t.index = nil, unset
	*h = (*h)[:last]
	return t
}

// unset is the index of a timer that has left its heap.
const unset = -1
