#pragma once

#include <set>
#include <span>

#include "base/time.h"
#include "catalog/ids.h"
#include "schedule/thresholds.h"

namespace varve::schedule {

// Whether a worker keeps failing at what others can do, or taking several times as long. See journal/sick-workers.md.
class Health {
 public:
  // It failed a scan with which another worker then got on.
  void NoteFailure(Instant now);
  void NoteSuccess() { failing_ = {}; }

  // It failed a scan for what may be its disk or its keys. Reads from its cache do not clear that.
  void NoteSuspicion(Instant now) { suspect_until_ = now + kSuspectFor; }
  bool IsSuspect(Instant now) const { return now < suspect_until_; }

  // It held up a scan of these files. True if it does so with many files, time after time.
  bool NoteLag(std::span<const catalog::FileId> files, bool fetched, Instant now);
  void SetAsideAsSlow(Instant now) { slow_.Begin(now); }
  void NoteKeptUp();
  // A scan showed neither.
  void NoteNoVerdict(Instant now);
  // Its lags may be the data's fault.
  void Excuse(Instant now);

  // It was given a light scan. If that is its next try, it gets no other until it has done well.
  void NoteTry(Instant now);
  // Tries it again once its time is up.
  void Review(Instant now);

  bool set_aside() const { return failing_.is_aside || slow_.is_aside; }
  // It has been set aside, and has not done well since.
  bool is_on_trial() const { return failing_.times > 0 || slow_.times > 0; }
  bool is_slow() const { return slow_.times > 0; }

 private:
  struct TimeAside {
    void Begin(Instant now);

    int times = 0;
    bool is_aside = false;
    Instant until;
  };
  struct Failing : TimeAside {
    int strikes = 0;
  };

  void ForgetLags();

  Failing failing_;
  TimeAside slow_;
  int lags_ = 0;
  std::set<catalog::FileId> lagged_files_;
  Instant last_lag_;
  Instant excused_until_;
  Instant suspect_until_;
};

}  // namespace varve::schedule
