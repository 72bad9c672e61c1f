package estimate

const MostTrials = mostTrials

func (l *Learner) Trials() int { return len(l.trials.byKind) }
