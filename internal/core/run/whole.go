package run

// wholeSweeps is the most that stays short of what admit and health take for silence.
const wholeSweeps = 5

// WholeSweeps is Sweeps for an answer that its client gets in one piece. Only the account waits for its tokens.
func (r *Run) WholeSweeps(nowS float64) int {
	const laterS = (wholeSweeps - 1) * SweepS
	if r.Sweeps(nowS+laterS, false) > 0 {
		return wholeSweeps
	}
	return r.Sweeps(nowS, false)
}
