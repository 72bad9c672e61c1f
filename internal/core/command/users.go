package command

import (
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Users counts what happened to requests.
type Users struct {
	Accepted int `json:"accepted,omitempty"`
	Refused  int `json:"refused,omitempty"`
	Finished int `json:"finished,omitempty"`
	Late     int `json:"late,omitempty"`
	// Flex counts requests whose class lists several pools; FlexSmall, those that a pool other than the first served.
	Flex      int `json:"flex,omitempty"`
	FlexSmall int `json:"flex_small,omitempty"`
	// Started counts the requests that began in each pool.
	Started map[fleet.Pool]int `json:"started,omitempty"`
	// FirstTokenS and PerTokenS are sums over the finished requests. HeldBack of those had no first token of their own.
	HeldBack    int     `json:"held_back,omitempty"`
	FirstTokenS float64 `json:"first_token_s,omitempty"`
	PerTokenS   float64 `json:"per_token_s,omitempty"`
}

// Add adds other's counts to u.
func (u *Users) Add(other Users) {
	u.Accepted += other.Accepted
	u.Refused += other.Refused
	u.Finished += other.Finished
	u.Late += other.Late
	u.HeldBack += other.HeldBack
	u.Flex += other.Flex
	u.FlexSmall += other.FlexSmall
	u.FirstTokenS += other.FirstTokenS
	u.PerTokenS += other.PerTokenS
	for pool, count := range other.Started {
		u.Start(pool, count)
	}
}

// Start counts requests that began in a pool.
func (u *Users) Start(pool fleet.Pool, count int) {
	if u.Started == nil {
		u.Started = map[fleet.Pool]int{}
	}
	u.Started[pool] += count
}
