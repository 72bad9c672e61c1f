package scenario

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Find replaces each folder among paths with the YAML files under it, but for those of fleets.
func Find(paths ...string) (found []string, err error) {
	for _, root := range paths {
		if _, err := os.Stat(root); err != nil && IsShipped(root) {
			found = append(found, root)
			continue
		}
		before := len(found)
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			isYAML := slices.Contains([]string{".yaml", ".yml"}, strings.ToLower(filepath.Ext(path)))
			if err == nil && !entry.IsDir() && (path == root || isYAML && !IsMultiSite(path)) {
				found = append(found, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		if len(found) == before {
			return nil, fmt.Errorf("%s holds no scenario", root)
		}
	}
	return found, nil
}
