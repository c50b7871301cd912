#include "base/cpu_pacer.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <ctime>
#include <sstream>
#include <thread>
#include <utility>

#include "base/memory/budget.h"

namespace varve {
namespace {

constexpr Duration kRestStep = 4ms;

constinit thread_local CpuPacer::Work* current_work = nullptr;
constinit thread_local int64_t last_tick = 0;

// How long this thread has been ready to run without a core. Zero if the system does not say.
Duration TimeWaitedForCore() {
  std::array<char, 128> text{};
  const int file = open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC);
  if (file < 0) return {};
  const bool is_read = read(file, text.data(), text.size() - 1) > 0;
  close(file);
  int64_t ran_ns = 0;
  int64_t waited_ns = 0;
  if (is_read) std::istringstream(text.data()) >> ran_ns >> waited_ns;
  return Duration(waited_ns / 1000);
}

}  // namespace

Duration ThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

CpuPacer::Work::Work(CpuPacer& pacer, std::function<bool(Duration)> is_heavy)
    : pacer_(pacer), is_heavy_(std::move(is_heavy)), outer_(std::exchange(current_work, this)) {
  std::unique_lock lock(pacer_.mutex_);
  if (!pacer_.share_.has_heavy_work(began_)) return;
  lock.unlock();
  waited_before_ = TimeWaitedForCore();
}

CpuPacer::Work::~Work() {
  current_work = outer_;
  Charge();
}

void CpuPacer::Work::NoteLight(double width) {
  const Duration waited = waited_before_ ? TimeWaitedForCore() - *waited_before_ : 0s;
  const Duration ran = waited_before_ ? cpu() : 0s;
  const Instant now = Now();
  const std::lock_guard lock(pacer_.mutex_);
  pacer_.share_.NoteLightWork(std::chrono::duration_cast<Duration>((now - began_) * width), now);
  pacer_.share_.NoteWait(ran, waited, now);
}

std::optional<Duration> CpuPacer::Work::Charge() {
  const Duration before = std::exchange(seen_, cpu());
  if (!is_heavy_(seen_)) return std::nullopt;
  const std::lock_guard lock(pacer_.mutex_);
  return pacer_.share_.NoteHeavyWork(seen_ - before, Now());
}

void CpuPacer::Work::Rest() {
  const std::optional<Duration> ticket = Charge();
  const auto may_go_on = [&] {
    const std::lock_guard lock(pacer_.mutex_);
    return pacer_.share_.MayGoOn(*ticket, Now());
  };
  if (!ticket || may_go_on()) return;
  pacer_.rests_.Add();
  while (!memory::ShouldStop() && !may_go_on()) std::this_thread::sleep_for(kRestStep);
}

void CpuPacer::GiveWay() {
  if (!current_work) return;
  timespec coarse{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &coarse);
  // Others may be waiting for what is made for nobody.
  if (coarse.tv_nsec == last_tick || memory::CurrentOwner() == memory::kNobody) return;
  last_tick = coarse.tv_nsec;
  current_work->Rest();
}

}  // namespace varve
