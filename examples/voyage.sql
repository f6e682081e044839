-- Opens voyage 7 with 100 slots at one port. Run it there: psql DSN -v port=SGSIN -f voyage.sql
INSERT INTO berth_plans VALUES (:'port', 7, 1, true, 1) ON CONFLICT DO NOTHING;
INSERT INTO sailings VALUES (:'port', 7, 100, 100) ON CONFLICT DO NOTHING;
INSERT INTO slots SELECT :'port', 7, slot, false FROM generate_series(0, 99) AS slot ON CONFLICT DO NOTHING;
