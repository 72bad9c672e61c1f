# LK2: names that clients chose were shared at the engine

- **Found by** the check of public reports against 0.6.0.
- **How it showed.** Two tenants gave their images one `uuid`, and vLLM told the second about the first's. On a mock of older SGLang, two with one `rid` got each other's words.
- **Cause.** Only a tenant's `cache_salt` and `extra_key` were made its own. Other names, and all those of plain keys, reached the engine as they came.
- **Fix.** A router gives the gate its sender's namespace, and the gate hashes each name with that, or leaves it out. [The list](../names-at-an-engine.md) is from the engines' sources.
- **Tests.** `TestNoTwoSendersShareANameAtAnEngine` and `TestEverySpellingOfAMediaNameIsScoped`.
- **Cost.** A gate searches each prompt for five short strings, and copies one that names media. An engine's log no longer has a client's `rid`, and a client cannot pick llama.cpp's slot.
