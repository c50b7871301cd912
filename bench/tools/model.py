"""The semantic model that all six tools are given: which table has each field, and how the tables join."""

import re

FIELD = re.compile(r"@(\w+)")
# A field comes from the query's own fact if that has it, and otherwise from the first table here that does.
FIELDS = {
    table: fields.split()
    for table, fields in {
        "orders": """order_id order_ref placed_at customer_id restaurant_id city_id status platform fulfilment
            payment_method promo_code currency subtotal delivery_fee discount tip total is_first_order rating""",
        "order_lines": "order_id line_no placed_at restaurant_id city_id sku quantity amount currency",
        "deliveries": """delivery_id order_ref placed_at restaurant_id city_id courier_id vehicle distance_m
            promised_minutes delivery_minutes delivered_at""",
        "refunds": "refund_id order_id refunded_at reason refund_amount",
        "restaurants": "restaurant_name brand_id is_dark_kitchen",
        "brands": "brand_name cuisine parent_group",
        "cities": "city_name country_code time_zone",
        "menu_items": "item_name category is_vegan",
        "customers": "signed_up_on acquisition_channel is_subscriber",
        "fx_rates": "eur_rate",
        "restaurant_plans": "plan_name commission_rate",
        "restaurant_tiers": "tier",
        "time_spine": "date_day year_month",
    }.items()
}
# In these conditions, `#` stands for the table that is joined.
JOINS = {
    "restaurants": "@restaurant_id = #.restaurant_id",
    "brands": "@brand_id = #.brand_id",
    "cities": "@city_id = #.city_id",
    "menu_items": "@sku = #.sku",
    "customers": "@customer_id = #.customer_id",
    "fx_rates": "@currency = #.currency AND CAST(@placed_at AS date) = #.rate_date",
    "restaurant_plans": """@restaurant_id = #.restaurant_id AND @placed_at >= #.valid_from
        AND (@placed_at < #.valid_to OR #.valid_to IS NULL)""",
    "restaurant_tiers": "@restaurant_id = #.restaurant_id",
    "time_spine": "CAST(@placed_at AS date) = #.date_day",
}
# Modellers of large tables add the time to a join where both sides have it. Refunds have only the key.
JOINS_OF_FACTS = {
    ("orders", "order_lines"): "@order_id = #.order_id AND @placed_at = #.placed_at",
    ("order_lines", "orders"): "@order_id = #.order_id AND @placed_at = #.placed_at",
    ("deliveries", "orders"): "@order_ref = #.order_ref AND @placed_at = #.placed_at",
    ("refunds", "orders"): "@order_id = #.order_id",
}


def table_of(fact: str, field: str) -> str:
    return next(table for table in (fact, *FIELDS) if field in FIELDS[table])


def time_of(fact: str) -> str:
    return "@refunded_at" if fact == "refunds" else "@placed_at"


def fields_in(text: str) -> list[str]:
    return list(dict.fromkeys(FIELD.findall(text)))


def joins_for(fact: str, text: str) -> dict[str, str]:
    """The conditions of the joins that the fields in `text` need, by table. Each comes after those that it uses."""
    joins: dict[str, str] = {}
    for field in fields_in(text):
        if (table := table_of(fact, field)) != fact and table not in joins:
            condition = JOINS.get(table) or JOINS_OF_FACTS[fact, table]
            joins |= joins_for(fact, condition) | {table: condition}
    return joins
