#pragma once

#include <functional>

#include "base/scratch_pool.h"
#include "coordinator/dispatch/dispatcher.h"
#include "coordinator/services/copy_locations.h"
#include "coordinator/services/export_sweeper.h"
#include "coordinator/services/file_names.h"
#include "coordinator/services/optimized_tables.h"
#include "coordinator/services/rewrite_queues.h"
#include "coordinator/services/table_holds.h"
#include "coordinator/system/cluster_view.h"
#include "coordinator/system/query_log.h"
#include "coordinator/system/signals.h"
#include "coordinator/transaction/temporary_schemas.h"
#include "load/loader.h"
#include "meta/client.h"
#include "sql/engine/engine.h"

namespace varve::coordinator {

class Upkeep;

// What all sessions of a coordinator share.
struct Services {
  meta::Client& meta;
  sql::Engine& engine;
  load::Loader& loader;
  Dispatcher& dispatcher;
  QueryLog& queries;
  QueryArchive& archive;
  ClusterView& cluster;
  Signals& signals;
  FileNames& file_names;
  RewriteQueues& rewrite_queues;
  OptimizedTables& optimized_tables;
  TableHolds& table_holds;
  TemporarySchemas& temporary_schemas;
  ScratchPool& spool_folders;
  ExportSweeper& export_sweeper;
  Upkeep& upkeep;
  CopyLocations copy_locations;
  // Whether this one's disk has failed, and another's has not.
  std::function<bool()> sends_clients_away;
};

}  // namespace varve::coordinator
