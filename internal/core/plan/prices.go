package plan

// Prices are the terms of a pool whose work is mostly long contexts. Such a pool has no lanes. Routers weigh instances one by one,
// and a request goes where it adds the least energy: reading or loading its context, keeping the instance awake, and
// pushing other contexts out of the cache. See journal/one-price-for-a-context.md.
type Prices struct {
	// Packing runs from 0 in normal operation to 1 in the deepest cut. It is the share of its energy that a request is
	// charged for keeping an open instance awake. A closed instance is always charged in full.
	Packing float32
}

// Room is what routers need to know of one instance to price a request there.
type Room struct {
	// LeftTokens is how many more tokens its running answers are expected to make, all together.
	LeftTokens uint32
	// FreeTokens is the KV memory that no running request holds.
	FreeTokens uint32
	// Crowding is the chance that a token which is pushed out of its cache will be wanted again.
	Crowding float32
	// SlackS is the longest prefill that its running answers could wait for.
	SlackS float32
}
