package gatelink

// LeaseRenewS is how often a router has its running requests counted at any gate that does not yet count them.
const LeaseRenewS = 0.5
