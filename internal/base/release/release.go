// Package release says which build of Ebbgate this is.
package release

import "runtime/debug"

// Number is in the source, so that a build with no tag, or with no repository at all, still knows it.
const Number = "0.8.0"

// Commit is abbreviated, and is empty unless Go stamped one into the binary. modified is set if the source differed from it.
func Commit() (commit string, modified bool) {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			switch setting.Key {
			case "vcs.revision":
				commit = setting.Value[:min(len(setting.Value), 12)]
			case "vcs.modified":
				modified = setting.Value == "true"
			}
		}
	}
	return commit, modified
}
