#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/files.h"
#include "exec/loader.h"
#include "pgwire/backend.h"
#include "sql/statement.h"

namespace varve::coordinator {

// The files that a client sent with COPY ... FROM STDIN, on the local disk until this is destroyed.
class CopySpool {
 public:
  static constexpr size_t kMostFiles = 100'000;

  // Checks the statement's options, then reads `source` to its end.
  CopySpool(const sql::CopyIn& statement, const pgwire::CopySource& source, const std::filesystem::path& scratch_dir);

  const std::vector<exec::InputFile>& files() const { return files_; }
  bool may_create_table() const { return bundle_; }
  // Of the files' content, whatever their names.
  const std::string& digest() const { return digest_; }

 private:
  void ReadBundle(const pgwire::CopySource& source);
  File AddFile(std::string name);

  ScratchDir dir_;
  bool bundle_ = false;
  std::vector<exec::InputFile> files_;
  std::string digest_;
};

}  // namespace varve::coordinator
