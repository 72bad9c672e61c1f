# Checking the keys

An independent check of the request path, after keys moved to [a table](keys-on-a-table.md). All engines here are simulated.

## A table that was put back

If every controller was restored from a backup and every router restarted, nothing was left to show that the table lacked answers. On real processes a key then got a second answer.
So it could on a site's first day after every disk was lost, if the certificates' directory was read-only, as the shipped units and chart make it.

| Option | Judgement |
|---|---|
| Refuse for 2 minutes after any start at which no router vouches for the table | It closes every case. But each ordinary restart of a whole site would pay, to guard against a restore without `recover`. Not built |
| Gates as witnesses | They would race the first claim, and cover nothing once they restart too. Not built |
| **A stamp that holds its own inode number and time of birth** | A copy of the files has others, and is dropped as a lost disk is. Ordinary restarts pay nothing. It cannot see a snapshot of a whole disk (X6101) |
| **A site is new only if that can be noted** | A read-only site refuses callers' keys for its first 2 minutes, once, as any site with an older authority already did |

The time of last change would also catch a copy that is written over the same files. But Kubernetes changes it whenever it sets a volume's group, so the stamp is made anew at each start instead.
