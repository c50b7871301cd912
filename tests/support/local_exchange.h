#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "base/error.h"
#include "base/files.h"
#include "exec/executor.h"
#include "exec/shuffle/session.h"
#include "sql/exchange.h"

namespace varve::testing {

// How a LocalExchange cuts a scan up.
struct Schedule {
  size_t workers = 1;
  size_t threads_per_worker = 1;
  size_t max_units_per_run = SIZE_MAX;  // Each run takes a random number up to this.
  double lost_runs = 0;                 // The share whose batch is thrown away and whose units are scanned again.
  uint64_t seed = 0;
  uint32_t partitions = 7;  // Of each shuffle. With lost runs, those of a divisible input are also cut in two.
  uint64_t shuffle_memory_bytes = 1 << 30;
  bool units_return = false;  // Each worker first scans each of its units twice for one batch, which is refused.
};

// Runs fragments in this process. Units are dealt to the workers in a random order.
class LocalExchange : public sql::Exchange {
 public:
  LocalExchange(exec::Executor& executor, Schedule schedule) : executor_(executor), schedule_(schedule) {}

  std::shared_ptr<sql::Shuffle> StartShuffle(sql::Fragment fragment) override {
    ++fragments;
    ++shuffles;
    return std::make_shared<Shuffle>(*this, fragment);
  }

  std::unique_ptr<sql::BatchStream> Start(sql::Fragment fragment) override {
    ++fragments;
    return std::make_unique<Stream>(*this, fragment, false);
  }

  std::atomic<size_t> fragments = 0;
  std::atomic<size_t> shuffles = 0;
  std::atomic<size_t> batch_bytes = 0;

 private:
  static constexpr uint32_t kBuckets = 64;

  // Waits for the fragment's inputs.
  exec::pb::ShuffleTask TaskOf(const sql::Fragment& fragment) const {
    exec::pb::ShuffleTask task;
    task.set_buckets(kBuckets);
    task.mutable_locations()->add_holders();
    for (const sql::ShuffleInput& input : fragment.inputs) {
      input.shuffle->Wait();
      auto& outputs = *task.mutable_locations()->add_inputs();
      for (const uint64_t id : static_cast<Shuffle&>(*input.shuffle).outputs) {
        outputs.add_ids(id);
        outputs.add_holders(0);
      }
    }
    const auto divided = std::ranges::find_if(fragment.inputs, [](auto& in) { return in.divisible && !in.whole; });
    const uint32_t pieces = divided != fragment.inputs.end() && schedule_.lost_runs > 0 && !fragment.ordered ? 2 : 1;
    const uint32_t count = fragment.single_run ? 1 : schedule_.partitions * pieces;
    for (uint32_t i = 0; fragment.driven_by_partitions() && i < count; ++i) {
      exec::pb::Partition& partition = *task.add_partitions();
      partition.set_first_bucket(i / pieces * kBuckets / schedule_.partitions);
      partition.set_end_bucket((i / pieces + 1) * kBuckets / schedule_.partitions);
      if (pieces == 1) continue;
      partition.set_pieces(pieces);
      partition.set_piece(i % pieces);
      partition.set_divided_input(divided - fragment.inputs.begin());
    }
    return task;
  }

  class Stream : public sql::BatchStream {
   public:
    Stream(LocalExchange& exchange, const sql::Fragment& fragment, bool shuffled)
        : exchange_(exchange),
          schedule_(exchange.schedule_),
          inputs_(fragment.inputs),
          ordered_(fragment.ordered),
          shuffled_(shuffled) {
      exec::pb::ShuffleTask task = exchange.TaskOf(fragment);
      task.set_keeps_output(shuffled);
      std::vector<columns::Unit> units(task.partitions_size());
      for (uint32_t i = 0; i < units.size(); ++i) units[i].row_group = i;
      // Every output is in the one store, so nothing is ever fetched.
      const auto shuffles = std::make_shared<exec::ShuffleSession>(exchange.store_, nullptr, std::move(task));
      for (const catalog::pb::DataFile& file : fragment.files) {
        for (uint32_t group = 0; group < file.row_groups(); ++group) units.push_back({file, group});
      }
      std::mt19937_64 random(schedule_.seed);
      std::ranges::shuffle(units, random);
      all_units_ = unaccepted_ = units.size();
      counters_.files_counted = fragment.files.size();
      queues_.resize(std::min(schedule_.workers, units.size()));
      for (size_t i = 0; i < units.size(); ++i) queues_[i % queues_.size()].push_back(units[i]);

      for (std::deque<columns::Unit>& queue : queues_) {
        const auto open = exchange.executor_.Open(fragment.plan, reads_, shuffles);
        if (schedule_.units_return) RunTwice(*open, queue, random);
        for (size_t i = 0; i < schedule_.threads_per_worker; ++i) {
          threads_.emplace_back([this, open, &queue, seed = random()] { Work(*open, queue, seed); });
        }
      }
    }

    ~Stream() override { reads_->cancel.Cancel(Error(sqlstate::kCanceled, "the stream was closed")); }

    std::optional<std::string> Next() override {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [&] { return error_ || (!batches_.empty() && !ordered_) || unaccepted_ == 0; });
      if (error_) throw Error(*error_);
      if (batches_.empty()) return std::nullopt;
      std::string batch = std::move(batches_.extract(batches_.begin()).mapped());
      if (!shuffled_) exchange_.batch_bytes += batch.size();
      return batch;
    }

    sql::ScanCounters counters() const override { return counters_; }

   private:
    struct Source : columns::UnitSource {
      Source(std::mutex& mutex, std::deque<columns::Unit>& queue, size_t limit)
          : mutex(mutex), queue(queue), limit(limit) {}

      std::optional<columns::Unit> Next() override {
        const std::lock_guard lock(mutex);
        while (!queue.empty() && taken.size() < limit) {
          taken.push_back(queue.front());
          queue.pop_front();
          if (!skipping || !std::ranges::contains(skipping->FindEmpty({&taken.back(), 1}), 1)) return taken.back();
        }
        return std::nullopt;
      }

      exec::OpenFragment* skipping = nullptr;  // If set, the units that it finds empty are covered, but not given.
      std::mutex& mutex;
      std::deque<columns::Unit>& queue;
      size_t limit;
      std::vector<columns::Unit> taken;
    };

    // If it can, it shares the units out among a few tallies, and unites those.
    std::string Run(exec::OpenFragment& fragment, Source& source, std::mt19937_64& random) const {
      if (schedule_.seed % 3 != 0) source.skipping = &fragment;
      const std::unique_ptr<exec::Tally> tally = fragment.NewTally();
      if (!tally) return fragment.Run(source);
      const size_t limit = source.limit;
      for (size_t others = random() % 4; others > 0 && source.taken.size() + 1 < limit; --others) {
        source.limit = std::min(limit - 1, source.taken.size() + 1 + random() % 4);
        std::unique_ptr<exec::Tally> other = fragment.NewTally();
        (random() % 4 == 0 ? tally : other)->Add(source);
        tally->Absorb(std::move(other));
      }
      source.limit = limit;
      std::unique_ptr<exec::Tally> last = fragment.NewTally();
      last->Add(source);
      tally->Absorb(std::move(last));
      return tally->Finish(source.taken.size() == all_units_);
    }

    void RunTwice(exec::OpenFragment& fragment, std::deque<columns::Unit> units, std::mt19937_64& random) {
      units.append_range(std::deque(units));
      Source source(mutex_, units, SIZE_MAX);
      Run(fragment, source, random);
    }

    void Work(exec::OpenFragment& fragment, std::deque<columns::Unit>& queue, uint64_t seed) {
      std::mt19937_64 random(seed);
      std::unique_lock lock(mutex_);
      while (!queue.empty() && !error_) {
        Source source(mutex_, queue, 1 + random() % schedule_.max_units_per_run);
        lock.unlock();
        try {
          std::string batch = Run(fragment, source, random);
          lock.lock();
          if (std::bernoulli_distribution(schedule_.lost_runs)(random)) {
            queue.append_range(source.taken);
          } else {
            batches_.emplace(ordered_ && !source.taken.empty() ? source.taken[0].row_group : 0, std::move(batch));
            unaccepted_ -= source.taken.size();
          }
        } catch (const Error& error) {
          lock.lock();
          error_ = error;
        }
        changed_.notify_one();
      }
    }

    LocalExchange& exchange_;
    const Schedule schedule_;
    const std::vector<sql::ShuffleInput> inputs_;
    const bool ordered_;
    const bool shuffled_;
    const std::shared_ptr<cache::ReadContext> reads_ = std::make_shared<cache::ReadContext>();
    sql::ScanCounters counters_;
    std::mutex mutex_;
    std::condition_variable changed_;
    std::vector<std::deque<columns::Unit>> queues_;
    std::multimap<uint32_t, std::string> batches_;
    size_t all_units_ = 0;
    size_t unaccepted_ = 0;
    std::optional<Error> error_;
    std::vector<std::jthread> threads_;
  };

  class Shuffle : public sql::Shuffle {
   public:
    Shuffle(LocalExchange& exchange, const sql::Fragment& fragment)
        : store_(exchange.store_), stream_(exchange, fragment, true) {}
    ~Shuffle() override {
      for (const uint64_t id : outputs) store_.Take(id);
    }

    sql::ShuffleSize Wait() override {
      while (const std::optional<std::string> batch = stream_.Next()) {
        exec::pb::KeptOutput kept;
        VARVE_CHECK(kept.ParseFromString(*batch));
        if (kept.id() != 0) outputs.push_back(kept.id());
        size_.rows += kept.rows();
        for (const uint64_t bytes : kept.bucket_bytes()) size_.bytes += bytes;
      }
      return size_;
    }

    sql::ScanCounters counters() const override { return stream_.counters(); }

    std::vector<uint64_t> outputs;

   private:
    exec::ShuffleStore& store_;
    Stream stream_;
    sql::ShuffleSize size_;
  };

  exec::Executor& executor_;
  Schedule schedule_;
  ScratchDir dir_;
  exec::ShuffleStore store_{{.dir = dir_.path(), .memory_bytes = schedule_.shuffle_memory_bytes}};
};

}  // namespace varve::testing
