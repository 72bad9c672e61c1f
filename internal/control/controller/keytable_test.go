package controller

import "testing"

func TestTheKeyTableHearsOfARestoreThatOnlyAGateHasShown(t *testing.T) {
	l, _, backup := withStaleBackup(t)
	l.restartGateAlone()
	l.startController(backup)
	l.awaitWarnings("the controllers were restored, so the key table may lack", 1)
}
