package run

// wholeSweeps is the most that stays short of what admit and health take for silence.
const wholeSweeps = 5

// WholeSweeps is Sweeps for an answer that its client gets in one piece. Only the account waits for its tokens.
// It is called after each read. An answer that is slow, or short of time, is read as often as any other.
func (r *Run) WholeSweeps(nowS float64) int {
	const laterS = (wholeSweeps - 1) * SweepS
	// Its end is read at once, so even its EagerTokens may wait, as they do under pressure.
	r.leftUnread = !r.slowTokens(nowS) && r.Sweeps(nowS+laterS, true) > 0
	if r.leftUnread {
		return wholeSweeps
	}
	return r.Sweeps(nowS, false)
}
