# New tenants pushed another API key's answer out of a gate

**Found by** the check of clients and connectors after the first fixes of 0.7.0.

**How it showed.** 320 tenants made one keyed request each, and another key's repeat got `answer_failed`.

**Cause.** A full store still took a tenant that had nothing in it, and dropped the largest tenant's oldest answer.

**Fix.** [KY5's](KY5-text-was-dropped-before-its-record.md): no caller's answer is dropped early, and what overflows is bounded.

**Tests.** `TestNewTenantsPushOutNoCallersAnswer` fails if a full store drops the largest tenant's oldest answer.

**Cost.** A gateway's many tenants can fill a gate's store, which then refuses that gateway's new callers' keys until those answers expire. At first it [refused other API keys too](X8203-full-store-stalled-a-moved-answer.md).
