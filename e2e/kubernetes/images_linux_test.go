//go:build long

package kubernetes_test

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// writeImages writes images.tar, in the format of `docker save`. Like the Dockerfile's image, each has static programs, no shell and user 65532.
func (c *cluster) writeImages() {
	pack := func(files fstest.MapFS) []byte {
		var packed bytes.Buffer
		archive := tar.NewWriter(&packed)
		require.NoError(c.t, archive.AddFS(files))
		require.NoError(c.t, archive.Close())
		return packed.Bytes()
	}
	files := fstest.MapFS{}
	var manifest []string
	// add makes an image for each entry point, with the programs of a directory.
	add := func(dir string, entrypoints map[string]string) {
		paths, err := filepath.Glob(filepath.Join(c.dir, dir, "*"))
		require.NoError(c.t, err)
		programs := fstest.MapFS{}
		for _, path := range paths {
			program, err := os.ReadFile(path)
			require.NoError(c.t, err)
			programs["usr/local/bin/"+filepath.Base(path)] = &fstest.MapFile{Data: program, Mode: 0o755}
		}
		layer := pack(programs)
		digest := fmt.Sprintf("%x", sha256.Sum256(layer))
		files[digest] = &fstest.MapFile{Data: layer}
		for name, entrypoint := range entrypoints {
			files[name+".json"] = &fstest.MapFile{Data: fmt.Appendf(nil, `{"os": "linux", "architecture": %q,
				"config": {"User": "65532:65532", "Env": ["PATH=/usr/local/bin", "EBBGATE_CONFIG=/etc/ebbgate/ebbgate.yaml"], "Entrypoint": %s},
				"rootfs": {"type": "layers", "diff_ids": ["sha256:%s"]}}`, runtime.GOARCH, entrypoint, digest)}
			manifest = append(manifest,
				fmt.Sprintf(`{"Config": "%s.json", "RepoTags": ["localhost/%[1]s:1", "localhost/%[1]s:2"], "Layers": [%q]}`, name, digest))
		}
	}
	add("bin", map[string]string{"ebbgate": `["ebbgate"]`, "engine": `["fake", "engine"]`, "pause": `["fake", "pause"]`})
	if _, err := os.Stat(filepath.Join(c.dir, previousDir)); err == nil {
		add(previousDir+"/bin", map[string]string{"previous": `["ebbgate"]`})
	}
	files["manifest.json"] = &fstest.MapFile{Data: []byte("[" + strings.Join(manifest, ",") + "]")}
	c.write("images.tar", string(pack(files)))
}
