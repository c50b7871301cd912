#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "base/error.h"
#include "exec/executor.h"
#include "sql/exchange.h"

namespace varve::testing {

// How a LocalExchange cuts a scan up.
struct Schedule {
  size_t workers = 1;
  size_t threads_per_worker = 1;
  size_t max_units_per_run = SIZE_MAX;  // Each run takes a random number up to this.
  double lost_runs = 0;                 // The share whose batch is thrown away and whose units are scanned again.
  uint64_t seed = 0;
};

// Runs fragments in this process. Units are dealt to the workers in a random order.
class LocalExchange : public sql::Exchange {
 public:
  LocalExchange(exec::Executor& executor, Schedule schedule) : executor_(executor), schedule_(schedule) {}

  std::unique_ptr<sql::BatchStream> Start(sql::Fragment fragment) override {
    ++fragments;
    return std::make_unique<Stream>(*this, fragment);
  }

  std::atomic<size_t> fragments = 0;
  std::atomic<size_t> batch_bytes = 0;

 private:
  class Stream : public sql::BatchStream {
   public:
    Stream(LocalExchange& exchange, const sql::Fragment& fragment)
        : exchange_(exchange), schedule_(exchange.schedule_) {
      std::vector<exec::Unit> units;
      for (const catalog::pb::DataFile& file : fragment.files) {
        for (uint32_t group = 0; group < file.row_groups(); ++group) units.push_back({file, group});
      }
      std::mt19937_64 random(schedule_.seed);
      std::ranges::shuffle(units, random);
      unaccepted_ = units.size();
      counters_.files_counted = fragment.files.size();
      queues_.resize(std::min(schedule_.workers, units.size()));
      for (size_t i = 0; i < units.size(); ++i) queues_[i % queues_.size()].push_back(units[i]);

      for (std::deque<exec::Unit>& queue : queues_) {
        const auto open = exchange.executor_.Open(fragment.plan, reads_);
        for (size_t i = 0; i < schedule_.threads_per_worker; ++i) {
          threads_.emplace_back([this, open, &queue, seed = random()] { Work(*open, queue, seed); });
        }
      }
    }

    ~Stream() override { reads_->cancel.Cancel(Error(sqlstate::kCanceled, "the stream was closed")); }

    std::optional<std::string> Next() override {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [&] { return error_ || !batches_.empty() || unaccepted_ == 0; });
      if (error_) throw Error(*error_);
      if (batches_.empty()) return std::nullopt;
      std::string batch = std::move(batches_.front());
      batches_.pop_front();
      exchange_.batch_bytes += batch.size();
      return batch;
    }

    sql::ScanCounters counters() const override { return counters_; }

   private:
    struct Source : exec::UnitSource {
      Source(std::mutex& mutex, std::deque<exec::Unit>& queue, size_t limit)
          : mutex(mutex), queue(queue), limit(limit) {}

      std::optional<exec::Unit> Next() override {
        const std::lock_guard lock(mutex);
        if (queue.empty() || taken.size() == limit) return std::nullopt;
        taken.push_back(queue.front());
        queue.pop_front();
        return taken.back();
      }

      std::mutex& mutex;
      std::deque<exec::Unit>& queue;
      size_t limit;
      std::vector<exec::Unit> taken;
    };

    void Work(exec::OpenFragment& fragment, std::deque<exec::Unit>& queue, uint64_t seed) {
      std::mt19937_64 random(seed);
      std::unique_lock lock(mutex_);
      while (!queue.empty() && !error_) {
        Source source(mutex_, queue, 1 + random() % schedule_.max_units_per_run);
        lock.unlock();
        try {
          std::string batch = fragment.Run(source);
          lock.lock();
          if (std::bernoulli_distribution(schedule_.lost_runs)(random)) {
            queue.append_range(source.taken);
          } else {
            batches_.push_back(std::move(batch));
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
    const std::shared_ptr<cache::ReadContext> reads_ = std::make_shared<cache::ReadContext>();
    sql::ScanCounters counters_;
    std::mutex mutex_;
    std::condition_variable changed_;
    std::vector<std::deque<exec::Unit>> queues_;
    std::deque<std::string> batches_;
    size_t unaccepted_ = 0;
    std::optional<Error> error_;
    std::vector<std::jthread> threads_;
  };

  exec::Executor& executor_;
  Schedule schedule_;
};

}  // namespace varve::testing
