# Plain HTTP needs a setting

Without `public_tls`, a router on `0.0.0.0` took keys and prompts in the clear, and only `config check` noted it. It now refuses to start.

The setting is a flag and a variable, and not a key of the site config. 0.7.0 refuses a config with a key that it does not know, so a key would stop old nodes from restarting during the roll. The variable can be set before the upgrade, and stay for going back.
We did not let `ebbgate init` allow plain HTTP in the files that it writes, since the site that forgets TLS is the one that keeps those defaults. The cost is that every script which listens on all addresses without TLS needs the variable.
