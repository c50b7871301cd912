#include "sql/split/splitter.h"

#include "sql/estimates/cardinality.h"
#include "sql/short_cuts.h"
#include "sql/split/placer.h"
#include "sql/statement_context.h"

namespace varve::sql {

SplitOptions WithSettings(SplitOptions options, const std::map<std::string, std::string>& settings) {
  const auto is = [&](const char* name, std::string_view value) {
    const auto setting = settings.find(name);
    return setting != settings.end() && setting->second == value;
  };
  if (is(kPruningSetting, "off") || !ShortCuts::Of(settings).Allows("pruning")) options.pruning = false;
  if (is(kReuseSetting, "on")) options.keeps_partials = true;
  if (is(kForceExchangeSetting, "broadcast")) options.always_broadcast = true;
  if (is(kForceExchangeSetting, "broadcast") || is(kForceExchangeSetting, "shuffle")) {
    options.repeated_bytes = options.gathered_rows = options.filtered_rows = options.listed_files = 0;
  }
  if (const auto most = settings.find(kMostGroupsSetting); most != settings.end())
    options.most_groups = std::stoull(most->second);
  return options;
}

void Split(duckdb::Binder& binder, OperatorPtr& plan, Steps& steps, const SplitOptions& options,
           std::span<const size_t> cluster_keys) {
  PrepareEstimates(binder.context, *plan);
  Placer(binder, steps, options).PlaceQuery(plan, cluster_keys);
}

}  // namespace varve::sql
