package controller

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/control"
	"github.com/ebbgate/ebbgate/internal/ledger"
	"github.com/ebbgate/ebbgate/internal/node"
	"github.com/ebbgate/ebbgate/internal/openadr"
)

// gridLink returns the function that runs the OpenADR client, if the site has one.
func gridLink(n *node.Node, commands *ledger.Ledger, api *control.Server) (run func(context.Context), err error) {
	if !n.Config.Grid.Enabled() {
		return func(context.Context) {}, nil
	}
	ven, err := openadr.New(openadr.Config{Grid: n.Config.Grid, Ledger: commands, Control: api, Clock: n.Clock, Log: n.Log})
	if err != nil {
		return nil, err
	}
	api.Warn(ven.Problem)
	return ven.Run, n.Metrics.Register(ven)
}
