package allocate

func (a *Allocator) Debug(baseKW float64) {
	if a.f.Learned {
		a.f.Debug(a.Deepest(), a.inDeepestCut(), baseKW)
	}
}
