# A config that is cut short

## The problem

Most first parts of a YAML file are valid YAML. A copy that stalled for over half a second was taken up by routers, which dropped classes, and refused by gates, whose own entry was missing.

## Options

| Option | Why not, or why |
|---|---|
| A longer rest before reading | A writer that died rests for ever |
| A required last line | Every existing config would stop reloading |
| Refuse a file with no last line feed | Some editors save that way, and a cut can fall between lines |
| Refuse a prefix of the old text | A real write has an edit in it, so it is no prefix |
| **Refuse a file that has lost the last setting of the accepted one** | Every cut loses that, wherever the edits are |

The cost is that removing the last setting on purpose looks the same. Three things tell it apart: the file was renamed into place, it is a version that the node had before, or it ends in `# end`.
The warning names the last.

It cannot see a cut between lines that are new at the file's end, or any cut when a node starts. [Marks at both ends](bugs/D9-config-cut-short-at-a-start.md) can, in a file that has them. The credentials file is not guarded this way, since holding back the removal of its last key would keep that key valid.
