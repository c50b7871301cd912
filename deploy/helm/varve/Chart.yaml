apiVersion: v2
name: varve
description: An elastic SQL warehouse over immutable Parquet files
version: 0.1.0
