package plan

// FeedOrder is a command's ceiling on a feed, as the planner sees it. Its times are on the planner's clock.
type FeedOrder struct {
	CommandID, Feed string
	LimitKW         float64
	// It holds from StartS to EndS, and is then lifted over ReleaseS.
	StartS, EndS, ReleaseS float64
}
