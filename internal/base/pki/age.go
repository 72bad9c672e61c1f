package pki

import "time"

// SiteAge is the time since the oldest authority that the node trusts was made.
func (id *Identity) SiteAge() (age time.Duration) {
	for _, authority := range id.papers.Load().authorities {
		age = max(age, time.Since(authority.NotBefore.Add(backdating)))
	}
	return age
}
