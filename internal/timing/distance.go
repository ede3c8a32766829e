package timing

import "time"

// Overlapping is how many small requests of one kind are worth having under way at once, on a link with a round trip.
// With only one, whatever needs the next waits half a round trip more. On a short link that is less than another request costs.
func Overlapping(roundTrip time.Duration) int {
	const far, most = time.Millisecond, 8
	if roundTrip < far {
		return 1
	}
	return min(int(4*roundTrip/far), most)
}
