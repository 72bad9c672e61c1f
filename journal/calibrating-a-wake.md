# Calibrating a wake, and a short linger

All figures are from simulated accelerators in virtual time.

## The problem

An accelerator that drops its idle clock draws 52 W more for 2 s after its last step, and then takes 150 ms to wake. Profiles had no field for the wake, so gates [allowed every engine a fixed 200 ms](needless-moves.md).
And `calibrate` gave 27 W for the linger. It read the level 4 s after an answer, when the readings have settled, and by then a short linger is over.

## The wake

The sweep ends with 30 s of idleness. It then times one request of a few tokens against two more that follow at once. The difference must show three times, after three idle spells, so that a busy host's pause is not taken for a wake. An engine with none costs one try.
A gate allows the greater of 200 ms and four thirds of the profile's figure. Allowing nothing to a profile without the field would have brought the needless moves back for anyone who set the variable and did not calibrate again.

## The linger

| Method | Result |
|---|---|
| The energy of the fall after an answer, less the readings' delay | Rejected on paper. The fall from busy is seven times the linger, so an error of 0.15 s in the delay is half of the linger's energy. It also gives only the product of watts and seconds |
| Many falls, folded at different phases of the sensor | Rejected on paper. It takes over a minute, and has the same large step to subtract |
| **Hold the level with a tiny request every 0.75 s,** subtract those requests' own power, and time the small fall after the last | 210 W for 2 s on a large instance, whose truth is 208. On a small one, 52 W for 52 |

I first took each tiny request for one step, and got 236 W. The simulated engine takes two for it, so the sweep now uses the time that it measured.

The extra stage runs only if the sweep has seen a wake, or a trace of a short linger. With no wake, a linger of 2 s left such a trace in three of six tries, by the sensor's phase, and one of 3 s in all six.
Running it always would add half a minute to every calibration, and could give an engine with no linger a false one on a noisy host.

Over HTTP, on a host with four times as many busy threads as cores, a later check got 150 ms for the wake on both engines. The small one's linger was 55 W for 2 s. The large one's was 214 W for **1 s**, whose cause was not traced. That second is 0.2 kJ.

The wake's own energy is in no profile. The planner's correction from sensors has to cover it, and [the offer was true](../docs/calibration.md#accelerators-that-drop-their-idle-clock) in all six runs that called it.
