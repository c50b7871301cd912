#include "store/guarded_store.h"

#include "base/time.h"
#include "store/write_guard.h"

namespace varve::store {
namespace {

constexpr Duration kCheckHoldsFor = 1s;

class GuardedStore final : public ObjectStore {
 public:
  GuardedStore(std::shared_ptr<ObjectStore> store, std::function<void()> check)
      : store_(std::move(store)), check_(std::move(check)) {}

  std::string Url() const override { return store_->Url(); }
  std::optional<std::string> Get(const std::string& key) override { return store_->Get(key); }
  DatedObject GetDated(const std::string& key) override { return store_->GetDated(key); }
  std::string GetRange(const std::string& key, ByteRange range) override { return store_->GetRange(key, range); }
  std::optional<std::string> GetListedRange(const ObjectInfo& object, ByteRange range) override {
    return store_->GetListedRange(object, range);
  }
  std::string TagOf(const std::string& key) override { return store_->TagOf(key); }
  std::vector<ObjectInfo> List(const std::string& prefix, const std::string& start_after, size_t limit) override {
    return store_->List(prefix, start_after, limit);
  }

  void Put(const std::string& key, std::string_view bytes) override {
    const WriteGuard guard = Check();
    store_->Put(key, bytes);
  }
  void PutFile(const std::string& key, const std::filesystem::path& file) override {
    const WriteGuard guard = Check();
    store_->PutFile(key, file);
  }
  CreateOutcome Create(const std::string& key, std::string_view bytes) override {
    const WriteGuard guard = Check();
    return store_->Create(key, bytes);
  }
  bool CreateFile(const std::string& key, const std::filesystem::path& file, bool always_in_parts,
                  OpenWrites& open) override {
    const WriteGuard guard = Check();
    return store_->CreateFile(key, file, always_in_parts, open);
  }
  void Abort(const std::string& key, const std::string& upload) override {
    const WriteGuard guard = Check();
    store_->Abort(key, upload);
  }
  void Delete(const std::vector<std::string>& keys) override {
    const WriteGuard guard = Check();
    store_->Delete(keys);
  }
  void DeleteReusable(const std::vector<std::string>& keys, bool& may_recur) override {
    const WriteGuard guard = Check();
    store_->DeleteReusable(keys, may_recur);
  }

 private:
  WriteGuard Check() const {
    check_();
    return WriteGuard([this, checked = Now()]() mutable {
      if (Now() - checked < kCheckHoldsFor) return;
      check_();
      checked = Now();
    });
  }

  const std::shared_ptr<ObjectStore> store_;
  const std::function<void()> check_;
};

}  // namespace

std::shared_ptr<ObjectStore> Guarded(std::shared_ptr<ObjectStore> store, std::function<void()> check) {
  return std::make_shared<GuardedStore>(std::move(store), std::move(check));
}

}  // namespace varve::store
