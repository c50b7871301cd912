"""The tiles, as each tool writes them. emitters.py fills in $FROM, $WHERE and each @field, and users.py each {value}.

Where a tool cuts a sorted result, a last key is added to break ties, so that only one answer is right.
"""

LOCAL = "@placed_at AT TIME ZONE '{zone}'"
# Looker adds this to each value of a sum whose rows a join repeats, so that SUM(DISTINCT ...) counts each row once.
ORDER_HASH = """('x' || MD5(@order_id::varchar))::bit(64)::bigint::DECIMAL(65,0) * 18446744073709551616
    + ('x' || SUBSTR(MD5(@order_id::varchar), 17))::bit(64)::bigint::DECIMAL(65,0)"""

LOOKER = {
    "sales in euros": """<<orders| SELECT COUNT(*) AS "orders.count",
        COALESCE(SUM(CASE WHEN (@status = 'completed') THEN @total * @eur_rate ELSE NULL END), 0) AS "orders.sales_eur",
        COUNT(CASE WHEN (@status = 'cancelled') THEN 1 ELSE NULL END) AS "orders.cancelled_count",
        COUNT(DISTINCT @customer_id) AS "orders.customer_count" $FROM $WHERE FETCH NEXT 500 ROWS ONLY>>""",
    "local days": f"""<<orders| SELECT (DATE({LOCAL})) AS "orders.placed_date", COUNT(*) AS "orders.count",
        AVG(@subtotal) AS "orders.average_basket" $FROM $WHERE GROUP BY 1 ORDER BY 1 DESC FETCH NEXT 500 ROWS ONLY>>""",
    "pivot of weeks": f"""SELECT * FROM (SELECT *, DENSE_RANK() OVER (ORDER BY z___min_rank) AS z___pivot_row_rank,
          RANK() OVER (PARTITION BY z__pivot_col_rank ORDER BY z___min_rank) AS z__pivot_col_ordering
        FROM (SELECT *, MIN(z___rank) OVER (PARTITION BY "orders.placed_week") AS z___min_rank
          FROM (SELECT *, RANK() OVER (ORDER BY "orders.placed_week" DESC, z__pivot_col_rank) AS z___rank
            FROM (SELECT *, DENSE_RANK() OVER (ORDER BY "orders.platform" NULLS LAST) AS z__pivot_col_rank
              FROM (<<orders +56| SELECT @platform AS "orders.platform",
                (TO_CHAR(DATE_TRUNC('week', {LOCAL}), 'YYYY-MM-DD')) AS "orders.placed_week",
                COUNT(*) AS "orders.count" $FROM $WHERE GROUP BY (DATE_TRUNC('week', {LOCAL})), 1>>) ww
            ) bb WHERE z__pivot_col_rank <= 16384) aa) xx) zz
        WHERE z___pivot_row_rank <= 500 OR z__pivot_col_ordering = 1 ORDER BY z___pivot_row_rank, z__pivot_col_rank""",
    "best-sellers": """<<order_lines| SELECT @item_name AS "menu_items.item_name", @category AS "menu_items.category",
        COALESCE(SUM(@quantity), 0) AS "order_lines.units", COALESCE(SUM(@amount * @eur_rate), 0) AS "order_lines.eur"
        $FROM $WHERE GROUP BY 1, 2 ORDER BY 3 DESC, 1 FETCH NEXT 20 ROWS ONLY>>""",
    "commission by plan": """<<orders| SELECT @plan_name AS "restaurant_plans.plan_name",
        @currency AS "orders.currency", COALESCE(SUM(@subtotal * @commission_rate), 0) AS "orders.commission",
        COUNT(DISTINCT @restaurant_id) AS "orders.restaurant_count" $FROM $WHERE AND (@status) = 'completed'
        GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 FETCH NEXT 500 ROWS ONLY>>""",
    "symmetric sums": f"""<<orders| SELECT @category AS "menu_items.category",
        COALESCE(COALESCE((SUM(DISTINCT (CAST(FLOOR(COALESCE(@tip, 0) * (1000000 * 1.0)) AS DECIMAL(65,0)))
          + {ORDER_HASH}) - SUM(DISTINCT {ORDER_HASH})) / (1000000 * 1.0), 0), 0) AS "orders.total_tips",
        COUNT(DISTINCT @order_id) AS "orders.count", COALESCE(SUM(@quantity), 0) AS "order_lines.units"
        $FROM $WHERE GROUP BY 1 ORDER BY 1 FETCH NEXT 500 ROWS ONLY>>""",
    "suggestions": """<<orders| SELECT @promo_code AS "orders.promo_code" $FROM $WHERE
        AND (UPPER(@promo_code) LIKE UPPER('%ty{digit}%')) GROUP BY 1 ORDER BY 1 FETCH NEXT 1000 ROWS ONLY>>""",
}

METABASE = {
    "days by fulfilment": """<<orders| SELECT CAST(@placed_at AS date) AS "placed_at", @fulfilment AS "fulfilment",
        COUNT(*) AS "count", SUM(CASE WHEN @promo_code IS NOT NULL THEN 1 ELSE 0.0 END) / COUNT(*) AS "promoted"
        $FROM $WHERE GROUP BY CAST(@placed_at AS date), @fulfilment
        ORDER BY CAST(@placed_at AS date) ASC, @fulfilment ASC>>""",
    "month on month": """SELECT "source"."placed_at" AS "placed_at", SUM("source"."total") AS "sum",
          CAST(SUM("source"."total") AS DOUBLE PRECISION)
            / NULLIF(LAG(SUM("source"."total"), 1) OVER (ORDER BY "source"."placed_at" ASC), 0) - 1 AS "growth"
        FROM (<<orders +150| SELECT DATE_TRUNC('month', @placed_at) AS "placed_at", @total * @eur_rate AS "total"
          $FROM $WHERE>>) AS "source" GROUP BY "source"."placed_at" ORDER BY "source"."placed_at" ASC""",
    "running total": """SELECT "source"."placed_at" AS "placed_at",
          SUM(COUNT(*)) OVER (ORDER BY "source"."placed_at" ASC ROWS UNBOUNDED PRECEDING) AS "count"
        FROM (<<orders| SELECT CAST(@placed_at AS date) AS "placed_at" $FROM $WHERE AND (@is_first_order = TRUE)>>)
        AS "source" GROUP BY "source"."placed_at" ORDER BY "source"."placed_at" ASC""",
    "percentiles": """<<deliveries| SELECT @vehicle AS "vehicle", COUNT(*) AS "count",
        PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY @delivery_minutes) AS "median",
        PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY @delivery_minutes) AS "p90"
        $FROM $WHERE GROUP BY @vehicle ORDER BY @vehicle ASC>>""",
    "histogram": """<<deliveries| SELECT FLOOR((@distance_m / 750.0)) * 750.0 AS "distance_m", COUNT(*) AS "count",
        AVG(@delivery_minutes) AS "avg" $FROM $WHERE GROUP BY FLOOR((@distance_m / 750.0)) * 750.0
        ORDER BY FLOOR((@distance_m / 750.0)) * 750.0 ASC>>""",
    "the last hours": """<<deliveries| SELECT DATE_TRUNC('hour', @placed_at) AS "hour", COUNT(*) AS "deliveries",
        COUNT(*) FILTER (WHERE @delivery_minutes > @promised_minutes) AS "late",
        COUNT(DISTINCT @courier_id) AS "couriers" $FROM $WHERE AND @placed_at >= {now} - INTERVAL '6 hours'
        GROUP BY 1 ORDER BY 1>>""",
    "see these orders": """<<orders| SELECT @order_id AS "order_id", @order_ref AS "order_ref",
        @placed_at AS "placed_at", @restaurant_name AS "restaurant_name", @status AS "status", @platform AS "platform",
        @total AS "total", @currency AS "currency", @rating AS "rating" $FROM $WHERE AND (@status = 'cancelled')
        AND (@placed_at >= timestamp with time zone '{day} 00:00:00.000Z')
        AND (@placed_at < timestamp with time zone '{day} 00:00:00.000Z' + INTERVAL '1 day')
        ORDER BY @total DESC, @order_ref ASC LIMIT 200>>""",
    "one order": """<<order_lines| SELECT @line_no AS "line_no", @placed_at AS "placed_at", @item_name AS "item_name",
        @quantity AS "quantity", @amount AS "amount", @restaurant_name AS "restaurant_name"
        $FROM WHERE @order_id = CAST('{order}' AS uuid) LIMIT 2000>>""",
}

SUPERSET = {
    "big numbers": """<<orders| SELECT COUNT(*) FILTER (WHERE @status = 'completed') AS "Orders",
        COUNT(*) FILTER (WHERE @status = 'cancelled') * 100.0 / NULLIF(COUNT(*), 0) AS "Cancelled %",
        AVG(@rating) AS "AVG(rating)", SUM(@tip) FILTER (WHERE @fulfilment = 'delivery') AS "Tips"
        $FROM $WHERE LIMIT 50000>>""",
    "top series": """<<orders| SELECT DATE_TRUNC('day', @placed_at) AS placed_at, @restaurant_name AS restaurant_name,
        COUNT(*) AS count $FROM JOIN (SELECT @restaurant_name AS restaurant_name__, COUNT(*) AS mme_inner__ $FROM $WHERE
          GROUP BY @restaurant_name ORDER BY mme_inner__ DESC, @restaurant_name LIMIT 5) AS series_limit
        ON @restaurant_name = restaurant_name__ $WHERE GROUP BY DATE_TRUNC('day', @placed_at), @restaurant_name
        ORDER BY count DESC, 1, 2 LIMIT 10000>>""",
    "heat map of local hours": """<<orders| SELECT EXTRACT(ISODOW FROM @placed_at AT TIME ZONE @time_zone) AS "Weekday",
        EXTRACT(HOUR FROM @placed_at AT TIME ZONE @time_zone) AS "Hour", COUNT(*) AS count $FROM $WHERE
        GROUP BY EXTRACT(ISODOW FROM @placed_at AT TIME ZONE @time_zone),
          EXTRACT(HOUR FROM @placed_at AT TIME ZONE @time_zone) LIMIT 10000>>""",
    "ratings by lateness": """<<deliveries| SELECT {lateness} AS "Lateness", AVG(@rating) AS "AVG(rating)",
        COUNT(*) AS count $FROM $WHERE AND @status IN ('completed', 'refunded') GROUP BY {lateness}
        ORDER BY count DESC, 1 LIMIT 10000>>""".replace(
        "{lateness}",
        """CASE WHEN @delivery_minutes <= @promised_minutes THEN 'on time'
        WHEN @delivery_minutes <= @promised_minutes + 15 THEN 'late' ELSE 'very late' END""",
    ),
    "a filter's values": """<<orders| SELECT @payment_method AS payment_method $FROM $WHERE GROUP BY @payment_method
        ORDER BY payment_method ASC LIMIT 1000>>""",
}

CUBE_DAY = "date_trunc('day', (@placed_at::timestamptz AT TIME ZONE '{zone}'))"
CUBE = {
    "totals": """<<orders| SELECT count(@order_id) "orders__count",
        sum(CASE WHEN (@status = 'completed') THEN @subtotal END) "orders__revenue",
        sum(CASE WHEN (@status = 'completed') THEN @subtotal END)
          / NULLIF(count(CASE WHEN (@status = 'completed') THEN @order_id END), 0) "orders__average_basket",
        count(distinct @customer_id) "orders__customers", avg(@rating) "orders__rating" $FROM $WHERE LIMIT 10000>>""",
    "days in a zone": f"""<<orders| SELECT {CUBE_DAY} "orders__placed_at_day", count(@order_id) "orders__count",
        sum(@subtotal) "orders__subtotal" $FROM $WHERE GROUP BY 1 ORDER BY 1 ASC LIMIT 10000>>""",
    "rolling week": f"""SELECT q_0."orders__placed_at_day", "orders__rolling_revenue" "orders__rolling_revenue" FROM (
          SELECT "orders.placed_at_series"."date_from" "orders__placed_at_day",
            sum("orders__rolling_revenue") "orders__rolling_revenue"
          FROM (SELECT date_from::timestamp AS "date_from", date_to::timestamp AS "date_to"
            FROM (VALUES {{series}}) AS dates (date_from, date_to)) AS "orders.placed_at_series"
          LEFT JOIN (<<orders +7| SELECT {CUBE_DAY} "orders__placed_at_day", sum(@subtotal) "orders__rolling_revenue"
            $FROM $WHERE GROUP BY 1>>) AS "base"
          ON "base"."orders__placed_at_day" > "orders.placed_at_series"."date_to" - interval '7 day'
            AND "base"."orders__placed_at_day" <= "orders.placed_at_series"."date_to" GROUP BY 1) AS q_0
        ORDER BY 1 ASC LIMIT 10000""",
    "top dishes": """<<order_lines| SELECT @item_name "menu_items__item_name", sum(@quantity) "order_lines__units",
        sum(@amount) "order_lines__amount" $FROM $WHERE GROUP BY 1 ORDER BY 2 DESC, 1 ASC LIMIT 10>>""",
    "multiplied measures": """SELECT "keys"."menu_items__category", sum("orders_key__orders".total) "orders__total"
        FROM (<<orders| SELECT DISTINCT @category "menu_items__category", @order_id "orders__order_id" $FROM $WHERE>>)
          AS "keys"
        LEFT JOIN public.orders AS "orders_key__orders" ON "keys"."orders__order_id" = "orders_key__orders".order_id
        GROUP BY 1 ORDER BY 2 DESC, 1 ASC LIMIT 10000""",
    "customers by channel": """<<orders| SELECT @acquisition_channel "customers__acquisition_channel",
        @is_subscriber "customers__is_subscriber", count(distinct @customer_id) "orders__customers",
        count(@order_id) "orders__count" $FROM $WHERE GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10000>>""",
    "latest orders": """<<orders| SELECT @order_ref "orders__order_ref",
        (@placed_at::timestamptz AT TIME ZONE '{zone}') "orders__placed_at", @status "orders__status",
        @total "orders__total" $FROM $WHERE ORDER BY 2 DESC, 1 ASC LIMIT 25>>""",
}


def visual(fact: str, keys: str, *measures: str) -> str:
    """Power BI numbers a visual's measures, and leaves out the rows in which all of them are empty."""
    names = [f"a{number}" for number in range(len(measures))]
    columns = [f'@{key} as "{key}"' for key in keys.split()]
    columns += [f'{measure} as "{name}"' for measure, name in zip(measures, names, strict=True)]
    return f"""select {", ".join(f'"_"."{name}"' for name in (*keys.split(), *names))}
        from (<<{fact}| select {", ".join(columns)} $FROM $WHERE
          group by {", ".join(f'"{key}"' for key in keys.split())}>>) "_"
        where {" or ".join(f'not "_"."{name}" is null' for name in names)} limit 1000001"""


POWER_BI = {
    "cards": """<<orders| select sum(@total * @eur_rate) as "a0", count(1) as "a1",
        count(distinct(@customer_id)) + max(case when @customer_id is null then 1 else 0 end) as "a2" $FROM $WHERE>>""",
    "matrix": visual("orders", "parent_group cuisine", "sum(@total * @eur_rate)", "sum(@discount * @eur_rate)"),
    "date table": visual("orders", "year_month currency", "sum(@total)", "count(1)"),
    "tiers": visual("orders", "tier", "count(1)", "sum(cast(@rating as decimal))", "count(@rating)"),
    "slicer": """select "_"."brand_name" from (select "rows"."brand_name" as "brand_name" from (
          select "_"."brand_name" from "public"."brands" "_" where "_"."cuisine" in ('{cuisine}')) "rows"
        group by "brand_name") "_" order by "_"."brand_name" limit 101""",
}

SPINE = """(SELECT date_day AS metric_time__day FROM "public"."time_spine" time_spine_src_10000
    WHERE date_day BETWEEN '{first}' AND '{today}') subq_7"""
DBT = {
    "ratio of two facts": """SELECT metric_time__day,
          CAST(refunds AS DOUBLE PRECISION) / CAST(NULLIF(orders, 0) AS DOUBLE PRECISION) AS refund_rate
        FROM (SELECT COALESCE(subq_5.metric_time__day, subq_10.metric_time__day) AS metric_time__day,
            MAX(subq_5.refunds) AS refunds, MAX(subq_10.orders) AS orders
          FROM (<<refunds| SELECT metric_time__day, SUM(1) AS refunds $FROM $WHERE GROUP BY metric_time__day>>) subq_5
          FULL OUTER JOIN (<<orders| SELECT metric_time__day, SUM(1) AS orders $FROM $WHERE GROUP BY metric_time__day>>)
            subq_10 ON subq_5.metric_time__day = subq_10.metric_time__day
          GROUP BY COALESCE(subq_5.metric_time__day, subq_10.metric_time__day)) subq_11 ORDER BY metric_time__day""",
    "against a week ago": f"""SELECT metric_time__day, sales - sales_last_week AS sales_growth
        FROM (SELECT COALESCE(subq_5.metric_time__day, subq_12.metric_time__day) AS metric_time__day,
            MAX(subq_5.sales) AS sales, MAX(subq_12.sales_last_week) AS sales_last_week
          FROM (<<orders| SELECT metric_time__day, SUM(@total * @eur_rate) AS sales $FROM $WHERE
            GROUP BY metric_time__day>>) subq_5
          FULL OUTER JOIN (SELECT subq_7.metric_time__day, subq_9.sales AS sales_last_week FROM {SPINE}
            INNER JOIN (<<orders +7| SELECT metric_time__day, SUM(@total * @eur_rate) AS sales $FROM $WHERE
              GROUP BY metric_time__day>>) subq_9
            ON subq_7.metric_time__day - MAKE_INTERVAL(days => 7) = subq_9.metric_time__day) subq_12
          ON subq_5.metric_time__day = subq_12.metric_time__day
          GROUP BY COALESCE(subq_5.metric_time__day, subq_12.metric_time__day)) subq_13 ORDER BY metric_time__day""",
    "weekly active customers": f"""SELECT subq_7.metric_time__day AS metric_time__day,
          COUNT(DISTINCT subq_5.customers) AS weekly_active_customers FROM {SPINE}
        INNER JOIN (<<orders +7| SELECT metric_time__day, @customer_id AS customers $FROM $WHERE>>) subq_5
        ON (subq_5.metric_time__day <= subq_7.metric_time__day)
          AND (subq_5.metric_time__day > subq_7.metric_time__day - MAKE_INTERVAL(days => 7))
        GROUP BY subq_7.metric_time__day ORDER BY metric_time__day""",
    "dishes by the plan then": """<<order_lines| SELECT @plan_name, @is_vegan, SUM(@quantity) AS units
        $FROM $WHERE GROUP BY @plan_name, @is_vegan>>""",
}

SHAPES = {
    "Looker": LOOKER,
    "Metabase": METABASE,
    "Superset": SUPERSET,
    "Cube": CUBE,
    "Power BI": POWER_BI,
    "dbt": DBT,
}

# Analysts write these in Metabase, over the whole firm.
AD_HOC = [
    """<<orders| SELECT {key} AS "a", {other_key} AS "b", {measure} AS "m", COUNT(*) AS "count" $FROM $WHERE
    AND (@subtotal > {threshold}) GROUP BY 1, 2 ORDER BY 4 DESC, 1, 2 LIMIT 100>>""",
    """WITH spans AS (<<orders| SELECT @customer_id, COUNT(*) AS orders, MAX(@placed_at) - MIN(@placed_at) AS span
      $FROM $WHERE AND @subtotal > {threshold} GROUP BY 1>>)
    SELECT LEAST(orders, 10) AS orders, COUNT(*) AS customers,
      COUNT(*) FILTER (WHERE span > INTERVAL '7 days') AS came_back FROM spans GROUP BY 1 ORDER BY 1""",
    """<<order_lines| SELECT {key} AS "a", @category AS "category", SUM(@quantity) AS "units" $FROM $WHERE
    AND (@status = 'refunded') AND (@amount > {threshold}) GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 100>>""",
]
AD_HOC_KEYS = ["@platform", "@payment_method", "@cuisine", "@country_code", "@plan_name", "@tier", "@is_dark_kitchen"]
AD_HOC_MEASURES = ["SUM(@tip * @eur_rate)", "COUNT(DISTINCT @customer_id)", "AVG(@rating)", "STDDEV_POP(@subtotal)"]
