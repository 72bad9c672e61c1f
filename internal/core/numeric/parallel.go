package numeric

// Parallel calls do for each index under count, on any cores and in any order, and returns when all are done. A shell supplies it.
// The calls must share nothing that any of them changes, so that a decision is the same with it as without.
type Parallel func(count int, do func(at int))

// Each makes the calls in turn if there is no Parallel.
func (p Parallel) Each(count int, do func(at int)) {
	if p != nil {
		p(count, do)
		return
	}
	for at := range count {
		do(at)
	}
}
