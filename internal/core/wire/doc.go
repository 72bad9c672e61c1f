// Package wire has what routers say to gates and to other sites' routers about a request, and the names and times on which they must agree.
// Package gatelink encodes these types by their fields' names. A field that is renamed needs a tag with its old name, since nodes of
// two releases run side by side during an upgrade.
package wire
