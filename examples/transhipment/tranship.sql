-- Books both legs of a shipment, or neither. Run it at any port, and again with the same values after any error.
\set ON_ERROR_STOP on
SELECT hold_first_leg(:'origin', :'shipment', :voyage, :'hub', :onward) AS state \gset
SELECT :'state' = 'held' AS is_held \gset
\if :is_held
    SELECT book_leg(:'hub', :'shipment', :onward) AS answer \gset
    SELECT settle_first_leg(:'origin', :'shipment', :'answer') AS state \gset
\endif
\echo :shipment is :state
