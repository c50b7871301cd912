#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

// The timeouts and thresholds of scheduling, each with its reason. None bears on whether an answer is right.
namespace varve::schedule {

// Workers' health.

// Well below every delay that a tick has to notice.
inline constexpr Duration kTickPeriod = 5ms;
// Eight fit into the limit below, so a late one or two prove nothing.
inline constexpr Duration kHeartbeatPeriod = 50ms;
// A mistake costs only repeated work, so this is far shorter than any timeout that declares a node dead.
inline constexpr Duration kSilenceLimit = 8 * kHeartbeatPeriod;
// Long enough for a warehouse's only worker to be replaced.
inline constexpr Duration kWaitForWorkers = 60s;
// Without progress in between. A query that loses one worker more often is what crashes it.
inline constexpr int kMostLossesOfOneWorker = 5;
// Memory or the store may be back a moment later, so even the only worker gets this many tries.
inline constexpr int kFewestFailures = 3;
// Once a scan's workers and this many more have all failed, the fault is the query's. A small query that can run
// nowhere must not visit every worker.
inline constexpr size_t kSpareWorkersTried = 4;
// Once one worker has waited for the store in vain, all try it for this long, which allows for one lost request.
inline constexpr Duration kStoreProbeTime = 4s;
// For this long those workers do not count against the next scan, so that a repeat of the statement gets further.
inline constexpr Duration kSuspectFor = 10min;
// While a scan waits for a missing worker, it tries a failing one again this often.
inline constexpr Duration kPauseForFailingWorker = 2s;
// A healthy worker fails now and then, when other queries fill its memory, but not twice in a row.
inline constexpr int kStrikesToSetAside = 2;
// It doubles with each further failure, so a worker that stays sick costs one query a minute one quick retry.
inline constexpr Duration kShortestTimeAside = 1s;
inline constexpr Duration kLongestTimeAside = 64s;
// A worker lags in a light scan if its units take this many times the median, which costs enough to be noticed.
inline constexpr int kLagFactor = 3;
inline constexpr Duration kLeastLag = 10ms;
// Chance does not do that so much more often than it keeps up, nor one costly file with so many.
inline constexpr int kLagsToSetAside = 8;
inline constexpr int kLagsUndoneByKeepingUp = 2;
inline constexpr size_t kFewestLaggedFiles = 3;
// One worker may be set aside as slow, and one more in so many. If more are, none is for a while.
inline constexpr ptrdiff_t kWorkersPerSlowOne = 32;
inline constexpr Duration kLagsExcusedFor = 10min;

// Issuing.

// A scan hands out this many units for each worker ahead of its progress. That is about a hundred full files, enough to
// even out their hashing, and more than a dashboard reads.
inline constexpr size_t kUnitsPerWorker = 4096;
// In one tick, for one scan. Either takes the scheduler's thread a millisecond or two.
inline constexpr size_t kMostUnitsOpenedAtOnce = 16'384;
inline constexpr size_t kMostFilesOpenedAtOnce = 2048;

// A worker's queue.

// A batch ends at the first unit boundary after this long, which bounds the work that is lost with a worker.
inline constexpr Duration kLongestSlice = 200ms;
// Each batch costs a set-up and a merge, so a turn lasts this long before it makes way for another scan.
inline constexpr Duration kShortestSlice = 25ms;
// Waking a thread and setting its run up take about a quarter of this, so no further one joins a light scan for less.
inline constexpr Duration kLeastWorkOfTurn = 2ms;
// Joins that spill are built again in every turn, which may then spend at most a quarter of its time on that.
inline constexpr int kSliceOverSetup = 4;
// Newer scans overtake an old one by at most this much.
inline constexpr Duration kLongestSetback = 1s;
// That alone leaves it one slice a second on a saturated worker. So overtaken scans share a quarter of the threads.
inline constexpr int kOvertakingPerOwedTime = 3;
// A scan that seemed short is long once it has run for this long, on however many threads: no dashboard does.
inline constexpr Duration kLongService = 1s;
// While upkeep goes first, a query's scan is long after this, which is more than one that derived files serve needs.
inline constexpr Duration kServiceBesideUpkeep = 10ms;
// One of a light shape must have computed for as long, or else have run for this: it may be waiting for cold data.
inline constexpr Duration kLongHold = 5s;
// So is one that has sent this much from one worker, which no dashboard's tile shows.
inline constexpr uint64_t kLongOutputBytes = 4 << 20;
// And one of an unknown shape that computes for this long in a single unit: it holds others up no longer than a turn.
inline constexpr Duration kLongUnit = kShortestSlice;
// If a light scan came this shortly before, its first turn is a trial: on half of the threads, and with less patience.
inline constexpr Duration kLightScansAround = 100ms;
inline constexpr Duration kLongUnitOnTrial = 10ms;
// A light shape has a reason to be slow, such as converting a cold file or building a joined table, and others may be
// waiting for that. After the first figure another thread takes its place, but it keeps its priority until
// kLongService.
inline constexpr Duration kLongLightUnit = 75ms;
// A shape is light if its last run took no more CPU than this for each thread that it could use.
inline constexpr Duration kLightCpu = 500ms;
// How often the turns of unknown shapes are looked at.
inline constexpr Duration kWatchPeriod = 5ms;
// A turn that began as short gets the least priority after this long in one unit. At the priority of other long scans,
// a stream of runaways would add up to several cores' weight.
inline constexpr Duration kRunawayShortUnit = 225ms;
// A long scan's unit that takes this long makes way for other long scans.
inline constexpr Duration kRunawayUnit = 2s;
// So many such turns may go on beside each thread's own. Each holds some memory, and a little of a core.
inline constexpr size_t kStuckTurnsPerThread = 8;
// Those that began as short may be more than admission lets in, so that short scans always have threads.
inline constexpr size_t kStuckShortTurnsPerThread = 64;
// Admission lets in 48 narrow statements for each thread, so past this many a possible runaway gets only one turn.
inline constexpr size_t kManyStuckTurnsPerThread = 8;
// Between hosts, a small partition waits for its slices about three times as long as it computes.
inline constexpr size_t kPartitionTurnsPerThread = 4;
// A scan that has run out of memory waits up to this long for others to free theirs, and then tries anyway.
inline constexpr Duration kPatienceForRoom = 30s;
// A write that others crowd out is tried again for this long. They may never leave, as an open cursor need not.
inline constexpr Duration kPatienceOfWrites = 5min;
// The end of a scan waits this long for another message to go with, while the worker keeps the scan's tables.
inline constexpr Duration kLongestHeldStop = 20ms;
// A larger batch takes milliseconds on a slow link, so other messages may overtake it.
inline constexpr size_t kLargeBatchBytes = 256 << 10;
// Enough reads under way to hide the store's latency.
inline constexpr size_t kPrefetchUnits = 128;
// A scan that waits for a slow client, or for other workers, gives up its hash tables after this long.
inline constexpr Duration kIdleAfter = 2s;
// Coordinators admit far fewer, but each open cursor may leave one at a worker.
inline constexpr size_t kMostScans = 65'536;
// A scan's buffer is cut into at least this many windows, in case workers join.
inline constexpr size_t kFewestWindows = 8;

// Stealing and hedging.

// A thief must first open the plan and build its joins; less waiting than this is not worth sharing.
inline constexpr Duration kWorthStealing = 20ms;
// A scan that one worker has for its placement group goes to its files' owners once it has taken this long, and has as
// long to go. A cold one gets longer, since the worker fetches those row groups only once.
inline constexpr Duration kLongestGathered = 250ms;
inline constexpr Duration kLongestGatheredCold = 2s;
// What a thief reads from the store, the owner does not cache, so a dashboard's first scan is left alone.
inline constexpr Duration kWorthStealingCold = 1s;
// Sending a megabyte of Parquet's worth of columns costs each end about 1.5 ms of CPU. Scanning it must cost well more.
// Dashboards take about 0.5 ms.
inline constexpr Duration kLeastCpuPerMovedMb = 4ms;
// A cold scan also converts, which a thief would do in vain.
inline constexpr int kColdCpuFactor = 4;
// A request costs about as much as this many bytes.
inline constexpr uint64_t kBytesPerFetch = 64 << 10;
// A link that is slower still would be full all the while, to gain less than a fifth.
inline constexpr int kSlowestLinkOverScan = 4;
// Until it is measured, and once the measurement is old: 1 Gbit/s.
inline constexpr uint64_t kAssumedBytesPerSecond = 125'000'000;
inline constexpr uint64_t kBytesToJudgeRate = 4 << 20;
inline constexpr Duration kRateLifetime = 5min;
// Keeps the message small. A thief that finishes them comes back.
inline constexpr size_t kMostUnitsInOneSteal = 4096;
// A healthy worker may take one slice before its first batch, and wait for one.
inline constexpr Duration kShortestHedgeDelay = 2 * kLongestSlice;
// A hedge may be stuck too, on another slow worker. After that, the unit is to blame.
inline constexpr int kMostHedgesInARow = 2;
// One coordinator's hedges take at most one part in so many of a victim's link.
inline constexpr int kHedgeLinkDivisor = 10;
// A peer is left alone, and the store asked instead, once it has answered nothing for as long as a slow store read
// takes. One that is only busy keeps answering, and asking twice would add to the load.
inline constexpr Duration kPeerSilenceLimit = 400ms;
inline constexpr Duration kLongestPeerRead = 10s;
inline constexpr Duration kShunFor = 2s;
// Matching passes over every worker, so with many of them it waits for more to fall idle, or for the next tick.
inline constexpr Duration kMatchPausePerWorker = 10us;

// Copies of hot files and groups.

// Long enough to average over dashboards' bursts, and short enough to show what a copy has changed.
inline constexpr Duration kLoadMemory = 1500ms;
inline constexpr Duration kTimeToSettle = kLoadMemory;
inline constexpr Duration kBalancingPeriod = 250ms;
// A worker sheds load at this many times its warehouse's mean, which leaves slack below the aim of 1.25.
inline constexpr double kUnevenness = 1.08;
// Below this, queries hardly wait for it, and a copy would only take memory.
inline constexpr double kLeastUtilizationToCopy = 0.35;
// A file's heat loses one part in so many each period, and is forgotten below the second figure.
inline constexpr int kCoolingDivisor = 8;
inline constexpr Duration kLeastHeat = 100us;
// A file with less than one part in so many of its worker's load is not worth copying: hashing evens those out.
inline constexpr int kLeastShareDivisor = 64;
inline constexpr size_t kMostFilesWatched = 1024;
// At one worker. They take at most one part in so many of its memory for chunks, so its own files keep their place.
inline constexpr size_t kMostCopies = 128;
inline constexpr uint64_t kCopyMemoryDivisor = 2;
// Without a use. Its entries stay cached, so asking for it again is cheap.
inline constexpr Duration kCopyLifetime = 1min;
// A worker without room will not have any sooner.
inline constexpr Duration kPauseAfterDeclining = 10s;
// What a query pays for asking one more worker, which a copy has to save.
inline constexpr Duration kCostOfAnotherWorker = 2ms;

// Handover and standbys.

// So much is kept on its way that a batch takes this long to come back, which is the most that a transfer adds to the
// wait of a query's messages on the same link.
inline constexpr Duration kTransferDelay = 40ms;
inline constexpr uint64_t kTransferBatchBytes = 512 << 10;
// Enough for 10 Gbit/s over a round trip of 10 ms.
inline constexpr uint64_t kLargestTransferWindow = 16 << 20;
// A joining worker goes on warming while entries keep coming, but a warehouse must reach its size some time.
inline constexpr Duration kLongestJoin = 10min;
inline constexpr Duration kWaitToBeListed = 30s;
// With the time for scans and shuffles to drain, this stays within what a supervisor allows.
inline constexpr Duration kLongestLeave = 20s;
// For the others of the same resize to be listed. Without them, entries would go to a worker that does not keep them.
inline constexpr Duration kWaitForOthers = 500ms;
inline constexpr Duration kWaitForOtherLeavers = 1s;
// Every worker has the joined tables, so a few are asked.
inline constexpr size_t kSourcesOfJoined = 8;
// An entry gets a standby after this many uses, which one analyst's few tries do not reach.
inline constexpr uint32_t kUsesForStandby = 8;
inline constexpr Duration kStandbyPeriod = 5s;
// Copies and standbys are declined once this many tenths of the disk cache hold what is worth as much.
inline constexpr uint64_t kMostHotTenths = 8;

// Stages.

// A stage that reads more of shuffles, or has left more on one worker, is long work: it would hold dashboards up.
inline constexpr uint64_t kLongInputBytes = 32 << 20;
// A slow thread's pace through a partition. One that is slower still is repeated elsewhere.
inline constexpr uint64_t kSlowBytesPerSecond = 32 << 20;
// Making a long query's outputs again costs far more than repeating a batch, so their holder gets longer than
// kSilenceLimit. Either doubles each time.
inline constexpr Duration kPatienceWithHolder = 1s;
// After this many failed reads from it or by it, a worker gets no more of the query's work. One may be chance.
inline constexpr int kMostFailedReads = 2;
// Between two workers that are cut off from each other, while queries run.
inline constexpr Duration kPauseBetweenProbes = 1s;
// A stage that runs out of memory, as when its output is far larger than its input, starts again on smaller
// partitions. Two such steps bring a partition down to about one bucket.
inline constexpr uint64_t kFinerBy = 8;
inline constexpr uint64_t kMostFineness = 64;
// So that one move takes several outputs, and one message tells of several moves.
inline constexpr Duration kPauseBetweenMoves = 50ms;
// Every reader of a broadcast asks every holder, so small outputs on more workers than this are first collected.
inline constexpr size_t kMostHoldersOfSmallBroadcast = 16;
inline constexpr uint64_t kCollectedBytesPerHolder = 1 << 20;

// Partitions.

// Fewer could not isolate a skewed key; more would make each output's index larger than a small output.
inline constexpr size_t kFewestBuckets = 1024;
inline constexpr size_t kMostBuckets = 16'384;
// So that threads finish together, and a thief finds something to take.
inline constexpr size_t kPartitionsPerThread = 3;
// Less is not worth a run, or a request to each holder. So a small shuffle has few readers, however many workers exist.
inline constexpr uint64_t kLeastPartitionBytes = 1 << 20;
inline constexpr uint64_t kLeastBytesPerHolder = 64 << 10;
// A busy warehouse has few cores to spread over, and requests cost it more than latency: they grow up to this much.
inline constexpr double kMostRequestGrowth = 5;
// A bucket is skewed at this many times the mean, which hashing does not reach by chance.
inline constexpr uint64_t kSkew = 4;

// Admission, in widths: the part of a warehouse's threads that a statement could keep busy.

// Short statements that run at once, over all coordinators.
inline constexpr double kShortWidth = 16;
// A statement is long if it has more rows than this for each thread.
inline constexpr uint64_t kLongRowsPerThread = 8'000'000;
// One core scans this many in well under kOverdueAfter, so the smallest warehouse need not set dashboards aside.
inline constexpr uint64_t kAlwaysShortRows = 64'000'000;
inline constexpr double kLongWidth = 4;
// One more long statement starts whenever none has for this long, so that those of an hour block no others.
inline constexpr Duration kLongPatience = 5s;
inline constexpr double kWidestLong = 16;
inline constexpr size_t kMostLongWaiting = 64;
// A statement that seemed short gives up its place after this long, and runs on beside the others.
inline constexpr Duration kOverdueAfter = 1s;
inline constexpr double kOverdueWidth = 32;
// Statements that wait for the store leave so many places to others, for as long as heartbeats say so.
inline constexpr double kColdWidth = 64;
inline constexpr Duration kColdFor = 4 * kHeartbeatPeriod;
// For this long after a warehouse's workers have changed, a queue behind cold statements is no overload.
inline constexpr Duration kLongestColdStart = 30s;

// Smaller statements overtake a waiting one by at most this much.
inline constexpr Duration kLongestOvertaking = 1s;
// The queue wants no more than this many. Further queries wait without a thread, in a pgwire::WaitingRoom.
inline constexpr size_t kEnoughWaiting = 32;
// Light statements that run together queue at the workers, where nobody's turn is kept. So only as many run as lately
// started within this time, which is then about what each takes. But each thread may always have a few.
inline constexpr Duration kLightLatency = 40ms;
inline constexpr size_t kLightPerThread = 2;
inline constexpr size_t kFewestLight = 16;
// One that runs for longer than this is waiting for something else, or is a large one, and counts only by its width.
inline constexpr Duration kLightYouth = 100ms;
// Running or waiting. Each holds a thread of the coordinator.
inline constexpr size_t kMostStatements = 512;

// Past that, only a user with fewer statements than another is let in, in place of one of theirs.
inline constexpr size_t kSpareForFairness = 64;
inline constexpr size_t kSpareForWrites = 32;  // Of those, the ones that any write may take.

// Autoscaling.

// Twenty samples fit into the shortest span that is judged.
inline constexpr Duration kSamplePeriod = 250ms;
// A longer gap between samples means that this process was paused, and knows nothing of the time between.
inline constexpr Duration kLongestGap = 2s;
// Above this many widths, statements wait for each other. One query that fills the warehouse is no queue.
inline constexpr double kQueueing = 2;
// A queue that stands for this long, in this share of the samples, is no burst.
inline constexpr Duration kAddHalfAfter = 20s;
inline constexpr double kQueueingShareToGrow = 0.9;
// With this many widths, statements wait to be admitted, and the warehouse doubles sooner.
inline constexpr double kDeepQueue = 24;
inline constexpr Duration kDoubleAfter = 5s;
// Shrinking aims far from where growing begins, so that the size does not swing.
inline constexpr double kCalmUtilization = 0.3;
inline constexpr double kUtilizationAfterShrinking = 0.5;
inline constexpr double kQueueingShareToStay = 0.3;
inline constexpr Duration kShortestCalm = 30s;
// Having to grow this soon after shrinking is a regret. Each doubles the calm that shrinking needs, and N divide the
// two utilisations by N + 1. They are forgotten one at a time.
inline constexpr Duration kRegretWithin = 30min;
inline constexpr int kMostRegrets = 5;
inline constexpr Duration kForgetRegretAfter = 1h;
// By then, a commit has shown in the roster.
inline constexpr Duration kResumeAgainAfter = 1s;
// Once a resumed warehouse has one worker, statements wait this long for the others. It would fetch their files in
// vain.
inline constexpr Duration kWaitForAllResumed = 5s;

}  // namespace varve::schedule
