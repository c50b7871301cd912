#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "base/files.h"

namespace varve {

// Lends empty folders, and keeps them for the next borrower: making and removing one locks its parent, which hundreds
// of small writes a second would queue for. It has as many as were ever borrowed at once. Thread-safe.
class ScratchPool {
 public:
  class Loan {
   public:
    explicit Loan(ScratchPool& pool);
    Loan(const Loan&) = delete;
    // Removes the folder's content.
    ~Loan();

    const std::filesystem::path& path() const { return dir_->path(); }

   private:
    ScratchPool& pool_;
    std::unique_ptr<ScratchDir> dir_;
  };

  explicit ScratchPool(std::filesystem::path parent) : parent_(std::move(parent)) {}

 private:
  const std::filesystem::path parent_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<ScratchDir>> idle_;
};

}  // namespace varve
