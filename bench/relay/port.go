package main

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// reservePort returns a loopback host:port that nobody else is given until ctx ends. Its socket never listens, so a server may bind it too.
func reservePort(ctx context.Context) (string, error) {
	address, release, err := local.ReserveAddress()
	context.AfterFunc(ctx, release)
	return address, err
}
