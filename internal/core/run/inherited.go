package run

// Inherited returns the state of a run that another gate has finished.
func Inherited() Run { return Run{state: Ended, keyed: true} }
