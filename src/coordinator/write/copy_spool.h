#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/scratch_pool.h"
#include "coordinator/copy/load_history.h"
#include "coordinator/services/copy_locations.h"
#include "load/loader.h"
#include "pgwire/backend.h"
#include "sql/statement.h"

namespace varve::coordinator {

// The files of one COPY ... FROM, on the local disk until this is destroyed.
class CopySpool {
 public:
  static constexpr size_t kMostFiles = 100'000;

  // Asked between the files of a bundle, with the bytes so far, until it gives a head start.
  using EarlyStart = std::function<std::shared_ptr<load::HeadStart>(uint64_t bytes, const load::InputOptions&)>;

  CopySpool(const sql::CopyIn& statement, const std::map<std::string, std::string>& settings, ScratchPool& folders);
  ~CopySpool();

  // Reads the client's data to its end or, if the statement names a location, what is there, unless that is
  // much.
  void Fill(const pgwire::CopySource& source, const CopyLocations& locations, const Cancellation& cancel,
            const EarlyStart& start_early = {});
  // Whether the objects to read depend on those that the table has had. Fill then does nothing, the digest stays empty,
  // and FillFor is due for each snapshot.
  bool depends_on_table() const { return options_.format.objects != pgtypes::CopyFormat::Objects(); }
  void FillFor(const LoadHistory& history, const Cancellation& cancel, const load::Notify& notify);
  // For the table's record.
  const catalog::pb::ObjectChange& objects() const { return objects_; }

  // What Fill has left in the store, for the workers.
  const std::optional<Listing>& bulk() const { return bulk_; }
  // Reads that here after all.
  void FetchBulk(const Cancellation& cancel);

  const std::vector<load::InputFile>& files() const { return files_; }
  const load::InputOptions& options() const { return options_; }
  const std::optional<std::string>& notice() const { return notice_; }
  bool may_create_table() const { return options_.format.kind == pgtypes::CopyFormat::Kind::kBundle; }
  // Of the files' content and partition folders, whatever their other names. Of a bulk load's listing.
  const std::string& digest() const { return digest_; }
  // The first of those, also for a bulk load, all of which it reads.
  std::string DigestOfContent(const Cancellation& cancel) const;
  // One for each file, of its content and its partition folders.
  const std::vector<uint64_t>& fingerprints() const { return fingerprints_; }

 private:
  void Clear();
  // Reads the objects or leaves them for the workers, and returns their digest.
  std::string Take(Listing listing, const Cancellation& cancel);
  void ReadBundle(const pgwire::CopySource& source, const EarlyStart& start_early);
  void Download(const Listing& listing, const Cancellation& cancel);
  // Returns their digest.
  std::string TakeFingerprints();
  File AddFile(std::string name);

  ScratchPool::Loan dir_;
  const std::optional<std::string> location_;
  CopyLocations locations_;  // FillFor goes by those that Fill was given, which heed the user's grants.
  load::InputOptions options_;
  std::vector<load::InputFile> files_;
  std::optional<Listing> bulk_;
  std::optional<std::string> notice_;
  std::string digest_;
  std::vector<uint64_t> fingerprints_;
  catalog::pb::ObjectChange objects_;
};

}  // namespace varve::coordinator
