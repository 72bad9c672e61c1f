package upstream

import (
	"slices"
	"sync"
)

// slotLengths shows llama.cpp's speed, though that engine has no running count of all its tokens. Its slots give the length
// of each running answer, so an answer that two readings both have shows how far the engine has gone between them.
type slotLengths struct {
	mu sync.Mutex
	// byTask is as of the last reading.
	byTask map[int64]int
}

// advance takes a reading, and returns how many tokens the median answer has gained since the last, or 0 if none shows that.
// The median passes over a slot that was still reading its prompt, and so gave the length of its earlier answer.
func (s *slotLengths) advance(byTask map[int64]int) (tokens int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var gains []int
	for task, length := range byTask {
		if earlier := s.byTask[task]; earlier > 0 && length > earlier {
			gains = append(gains, length-earlier)
		}
	}
	s.byTask = byTask
	if len(gains) == 0 {
		return 0
	}
	slices.Sort(gains)
	return gains[len(gains)/2]
}
