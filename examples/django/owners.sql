-- From now on, a row belongs to the site that its `port` names.
BEGIN;
ALTER TABLE desk_berth SET (tidemark.owner_column = 'port');
ALTER TABLE desk_voyage SET (tidemark.owner_column = 'port');
ALTER TABLE desk_booking SET (tidemark.owner_column = 'port');
COMMIT;
