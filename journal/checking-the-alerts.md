# Seeing each alert fire

[Three alerts could never fire](bugs/OP1-alerts-that-never-fire.md) in 0.6.0, since the rules' tests made up their series. So Prometheus was given `deploy/alerts.yaml` unchanged, and scraped real nodes every 5 s. The engines were simulated.
Each node of a site had its own network namespace. All 26 alerts fired, once each or more. Nothing in CI repeats this, since some take 10 minutes.

| Trigger | Alerts, without the prefix `Ebbgate` |
|---|---|
| A call for 900 kW in an area of two tiny sites | `Shortfall`, `AreaShortfall` |
| The other site's controllers and router are killed | `PeerProblems` |
| `limit_kw` under the idle power, and `commitment_kw` over the site's | `LimitPassed`, `OfferBelowCommitment` |
| The meter answers 503 | `MeterBad` |
| An exporter refreshes every 30 s | `AcceleratorPowerSlow` |
| A gate is killed | `NodesSilent`, `NodeUnreachable`, and with certificate files `GatesAbsent` |
| One engine of three is killed | `EnginesDown` |
| Two of three controllers are killed | `NoLeader`, `KeyTableDown` |
| The config gains an unknown setting | `NodeProblems` |
| A controller's certificate has 20 days left | `CertificateExpiring` |
| A mock utility sends a level with no `simple_kw`, refuses reports, and then fails | `GridEventUnusable`, `GridReportsFailing`, `GridPollFailing` |
| A follower gets no data from the plans' port | `ControllerUnfed` |
| A gate gets no data on any of its links | `NodesOnOldPlan` |
| Engines fail some answers, and then take four times as long | `RequestsFailing`, `AnswersLate`, `RefusingRequests` |
| A gate and the leader are paused for most of their time, and a router may send 400 kbit/s | `ShortOfCPU`, `PlanningSlow`, `NetworkCongested` |

My first trigger for `NodesOnOldPlan` cut only the gate's stream from the controllers. It rightly did not fire, since routers brought that gate its plans.
A site's command counts as a limit, so a short cut raises `LimitPassed` beside `Shortfall`.
