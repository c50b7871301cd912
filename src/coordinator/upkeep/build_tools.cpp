#include "catalog/access/rights.h"
#include "coordinator/settings/settings.h"
#include "coordinator/upkeep/builder.h"
#include "coordinator/write/rewrites.h"
#include "load/write/attachments.h"

namespace varve::coordinator {

sql::StatementContext ContextOfUpkeep(const Services& services, const catalog::Principal& author,
                                      std::shared_ptr<catalog::Snapshot> snapshot, std::shared_ptr<Cancellation> cancel,
                                      sql::SettingValues settings) {
  sql::StatementContext context{.snapshot = catalog::SeenBy(author, std::move(snapshot)),
                                .cancel = std::move(cancel),
                                .client = sql::ClientFacts(author.name),
                                .settings = std::move(settings)};
  context.now = context.began_at = WallNow();
  context.settings.insert_range(Settings(services.engine, "").all());
  context.settings[sql::kReuseSetting] = "off";
  context.client.TakeFrom(context.settings);
  return context;
}

sql::StatementContext BuildTools::Context() const {
  sql::StatementContext context = ContextOfUpkeep(services, {catalog::kAdminUser}, snapshot, cancel);
  context.exchange = exchange;
  context.as_of = as_of;
  return context;
}

sql::StatementContext BuildTools::ContextOver(const std::vector<catalog::pb::DataFile>& sources) const {
  const auto wanted = sources | std::views::transform(&catalog::pb::DataFile::id) | std::ranges::to<std::set>();
  std::vector<catalog::LiveFile> others = table->Prune({});
  std::erase_if(others, [&](const catalog::LiveFile& live) { return wanted.contains(live.file.id()); });
  sql::StatementContext context = Context();
  if (others.empty()) return context;
  catalog::pb::Write removal;
  removal.set_base_version(snapshot->version());
  *removal.add_operations() = RewriteOperation(table->definition(), "DELETE", others, {});
  context.snapshot = catalog::WithUncommitted(snapshot, removal);
  return context;
}

catalog::pb::DataFile BuildTools::Attach(std::string_view bytes) const {
  return load::PutAttachment(store, upload.NewFileId(), bytes);
}

}  // namespace varve::coordinator
